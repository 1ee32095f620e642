#include "app/machine/machine_port.h"

#include <fmt/ostream.h>
#include <spdlog/spdlog.h>

#include <boost/json.hpp>

#include "fleet/joining/post.h"
#include "fleet/joining/wanted.h"
#include "runtime/node/metrics.h"

namespace duelcast {
namespace {

constexpr size_t kMostConnections = 64;

// Those that run, or are about to. So that its absence is seen, a member stays listed, and so does a machine
// that was to stay and has fallen silent.
bool is_present(const FleetFile& file, const NodeEntry& node) {
  const auto machine = file.machines.find(node.machine);
  return node.member.cell != 0 || machine == file.machines.end() ||
         machine->second.state < MachineState::leaving ||
         (machine->second.state == MachineState::silent && machine->second.stays());
}

std::string endpoint_of(const std::string& address, uint16_t port) {
  return fmt::format(
      "{}", fmt::streamed(boost::asio::ip::tcp::endpoint(boost::asio::ip::make_address(address), port)));
}

// For Prometheus's `http_sd_configs`.
boost::json::array targets_of(const FleetFile& file) {
  boost::json::array targets;
  std::set<std::string> machines;
  for (const NodeEntry& node : file.nodes) {
    if (!is_present(file, node)) continue;
    const auto add = [&](const std::string& name, std::string_view role, uint16_t port) {
      boost::json::object labels = {{"instance", name},
                                    {"role", role},
                                    {"machine", node.machine},
                                    {"zone", node.member.zone},
                                    {"region", node.member.region}};
      if (node.member.cell != 0 && port == node.admin_port) labels["cell"] = std::to_string(node.member.cell);
      targets.push_back(
          {{"targets", boost::json::array{endpoint_of(node.address, port)}}, {"labels", labels}});
    };
    if (machines.insert(node.machine).second) add(node.machine, "machine", joining::kMachinePort);
    add(node.member.name, name_of(node.member.role), node.admin_port);
  }
  return targets;
}

// One that leaves is listed until it is forgotten, since it has clients to send on.
std::string edges_of(const FleetFile& file, const std::string& region) {
  std::string lines;
  for (const NodeEntry& node : file.nodes) {
    const auto machine = file.machines.find(node.machine);
    if (node.member.role != Role::edge || node.member.region != region ||
        (machine != file.machines.end() && machine->second.state == MachineState::silent))
      continue;
    const std::string url = node.default_client_url(false);
    lines += fmt::format("{} {}\n", node.member.name, url.substr(url.rfind('/') + 1));
  }
  return lines;
}

std::string metrics_of(const joining::Courier& courier, bool is_ready) {
  Metrics metrics;
  const auto put = [&](const std::string& name, const std::string& help, auto value) {
    metrics.gauge(name, help, [value] { return static_cast<double>(value); });
  };
  const joining::Edition& edition = courier.edition();
  put("machine_ready", "1 if this machine's /readyz answers 200", is_ready);
  put("machine_returning", "1 from this machine's restart until it serves again", courier.is_returning());
  put("fleet_edition", "The count of the newest edition that this machine has", edition.stamp.count);
  put("fleet_has_writer", "1 while this machine has word of a writer, without which joins and edits wait",
      courier.has_writer());
  const joining::Page* own = courier.own_page();
  if (own == nullptr) return metrics.prometheus_text();
  for (size_t state = 0; state < kMachineStates.size(); ++state) {
    put(fmt::format("fleet_machines{{state=\"{}\"}}", kMachineStates[state]), "The machines of this region",
        std::ranges::count_if(edition.pages, [&](const auto& page) {
          return page->region == own->region && page->entry.state == static_cast<MachineState>(state);
        }));
  }
  // Without a writer they are left out, so that nothing scales on old figures.
  const std::map<std::string, double> use = courier.use();
  if (const auto share = use.find(own->region); share != use.end()) {
    put("fleet_load_share", "The share in use of this region's edges, or of its mixers if that is higher",
        share->second);
    put("fleet_wanted_machines", "How many machines this region wants besides its lasting ones",
        joining::wanted_machines(edition, own->region, share->second));
  }
  return metrics.prometheus_text();
}

}  // namespace

MachinePort::MachinePort(boost::asio::io_context& io, const std::string& address,
                         const joining::Courier& courier, joining::Surroundings& world,
                         std::function<std::string()> waiting_for)
    : courier_(courier),
      world_(world),
      waiting_for_(std::move(waiting_for)),
      server_(io,
              {.listen = {boost::asio::ip::make_address(address), joining::kMachinePort},
               .max_connections = kMostConnections},
              [this](const HttpRequest& request, const Respond& respond) { handle(request, respond); }) {}

void MachinePort::handle(const HttpRequest& request, const Respond& respond) {
  const std::string path = request.method() == boost::beast::http::verb::get ? request.path() : "";
  if (path == "/healthz") {
    respond(HttpResponse::text("ok\n"));
  } else if (path == "/readyz") {
    const std::string cause = waiting_for_();
    respond(cause.empty() ? HttpResponse::text("ready\n") : HttpResponse::text(cause + "\n", 503));
  } else if (path == "/metrics") {
    HttpResponse response = HttpResponse::text(metrics_of(courier_, waiting_for_().empty()));
    response.content_type = "text/plain; version=0.0.4; charset=utf-8";
    respond(std::move(response));
  } else if (path != "/targets" && path != "/edges") {
    throw Refusal(Code::not_found, "this port has GET /healthz, /readyz, /metrics, /targets and /edges");
  } else if (courier_.own_page() == nullptr) {
    throw Refusal(Code::unavailable, "this machine has yet to join");
  } else if (path == "/targets") {
    with_file([respond](const FleetFile& file) { respond(HttpResponse::json(targets_of(file))); });
  } else {
    with_file([this, respond, region = courier_.own_page()->region](const FleetFile& file) {
      HttpResponse response = HttpResponse::text(edges_of(file, region));
      response.with_header("Duelcast-Edition", std::to_string(read_.count))
          .with_header("Duelcast-Writer", courier_.has_writer() ? "1" : "0");
      respond(std::move(response));
    });
  }
}

void MachinePort::with_file(const std::function<void(const FleetFile&)>& use) {
  if (read_ == courier_.edition().stamp) return use(file_);
  readers_.push_back(use);
  if (readers_.size() > 1) return;
  auto file = std::make_shared<std::optional<FleetFile>>();
  world_.work(
      [file, edition = courier_.edition()] {
        try {
          *file = edition.file();
        } catch (const Refusal& refusal) {
          spdlog::error("lists its fleet as it was: {}", refusal.what());
        }
      },
      [this, file, stamp = courier_.edition().stamp] {
        if (*file) file_ = std::move(**file);
        read_ = stamp;
        for (const auto& reader : std::exchange(readers_, {})) reader(file_);
      });
}

}  // namespace duelcast
