#include "fleet/local_cluster.h"

#include <absl/strings/ascii.h>
#include <fmt/format.h>

#include "fleet/admin_client.h"
#include "fleet/children.h"
#include "fleet/self_signed.h"

namespace duelcast {
namespace {

// Present from before a new fleet's file is written until its cells are founded, so that an interrupted first
// start can be repeated while a fleet that has lost its disks is never founded again by itself.
constexpr std::string_view kUnfounded = "unfounded";
constexpr Duration kFoundingLimit = 60s;

std::string last_line(const std::filesystem::path& log) {
  const std::string text(absl::StripTrailingAsciiWhitespace(read_whole_file(log)));
  return text.substr(text.rfind('\n') + 1);
}

void throw_if_one_died(Children& children) {
  for (const std::string& name : children.wanted()) {
    if (children.pid(name) != 0) continue;
    throw std::runtime_error(fmt::format("{} ended with status {}: {}", name, children.wait(name),
                                         last_line(children.log_path(name))));
  }
}

}  // namespace

FleetFile LocalCluster::plan(const Options& options) {
  if (options.planned) return *options.planned;
  FleetFile file{.settings = options.settings,
                 .secrets = Secrets::generate(),
                 .client_tls = options.client_tls,
                 .link_tls = options.link_tls,
                 .webhook = options.webhook};
  options.lay_out ? options.lay_out(file) : grow(file, options.shape);
  place_on_loopback(file);
  if (options.own_tls) {
    file.link_tls = write_self_signed(absolute(options.folder), file.nodes);
    file.client_tls = {file.link_tls->cert, file.link_tls->key};
    for (NodeEntry& node : file.nodes) node.member.url.clear();
  }
  file.fleet();
  return file;
}

LocalCluster::LocalCluster(const Options& options)
    : folder_(absolute(options.folder)),
      fleet_path_(options.fleet.empty() ? folder_ / "fleet.toml" : absolute(options.fleet)),
      children_(std::make_unique<Children>(
          Children::Options{options.binary, fleet_path_, folder_, true, options.own_groups})) {
  if (!exists(fleet_path())) {
    const FleetFile file = plan(options);
    replace_file(folder_ / kUnfounded, "");
    file.save(fleet_path());
  }
  file_ = FleetFile::load(fleet_path());
  for (const std::string& name : options.only) start(name);
  if (!options.only.empty()) return;
  for (const NodeEntry& node : file_.nodes) children_->start(node.member.name);
  if (exists(folder_ / kUnfounded)) {
    std::vector<CellNumber> cells;
    cells.reserve(file_.cells.size());
    for (const Cell& cell : file_.cells) cells.push_back(cell.number);
    found_cells(file_, cells, kFoundingLimit, [this] { throw_if_one_died(*children_); });
    wait_until_ready();
    // A new fleet has no release to go back to.
    finalize_own_fleet(file_, kFoundingLimit);
    remove(folder_ / kUnfounded);
  }
  wait_until_ready();
}

LocalCluster::~LocalCluster() = default;

std::filesystem::path LocalCluster::data_folder(const std::string& name) const { return folder_ / name; }

std::filesystem::path LocalCluster::log_path(const std::string& name) const {
  return children_->log_path(name);
}

pid_t LocalCluster::pid(const std::string& name) { return children_->pid(file_.node(name).member.name); }

void LocalCluster::kill(const std::string& name) {
  children_->dismiss(file_.node(name).member.name, SIGKILL);
  children_->wait(name);
}

int LocalCluster::stop(const std::string& name) {
  children_->dismiss(file_.node(name).member.name, SIGTERM);
  return children_->wait(name);
}

void LocalCluster::start(const std::string& name) { children_->start(file_.node(name).member.name); }

void LocalCluster::restart_dead() { children_->restart_dead(); }

void LocalCluster::pause(const std::string& name, bool paused) {
  children_->signal(file_.node(name).member.name, paused ? SIGSTOP : SIGCONT);
}

void LocalCluster::wait_until_ready(Duration limit) {
  repeat_until_done(limit, [this]() -> std::string {
    throw_if_one_died(*children_);
    std::vector<std::string> names = children_->wanted();
    std::erase_if(names, [this](const std::string& name) { return file_.node(name).member.draining; });
    const std::vector<Result<HttpAnswer>> answers = ask_nodes(file_, names, "/readyz");
    std::vector<std::string> waiting;
    for (size_t i = 0; i < names.size(); ++i) {
      const Result<HttpAnswer>& answer = answers[i];
      if (answer && answer->status == 200) continue;
      const std::string cause = answer ? answer->body : answer.error().message;
      waiting.push_back(fmt::format("{} ({})", names[i], std::string(absl::StripAsciiWhitespace(cause))));
    }
    return waiting.empty() ? "" : fmt::format("not ready: {}", fmt::join(waiting, ", "));
  });
}

std::string LocalCluster::admin_get(const std::string& name, const std::string& target,
                                    Duration limit) const {
  const Result<HttpAnswer> answer = ask_nodes(file_, {name}, target, limit).front();
  if (!answer) throw std::runtime_error(fmt::format("{} does not answer: {}", name, answer.error().message));
  return answer->body;
}

}  // namespace duelcast
