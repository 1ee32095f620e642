#include "load/run.h"

#include <spdlog/spdlog.h>

#include "front/battle_json.h"
#include "load/faults.h"
#include "load/private_network.h"
#include "load/sizing.h"
#include "server/admin_client.h"

namespace duelcast::load {
namespace {

using client::steady_now;

// From the end of the setup to time 0.
constexpr Duration kLeadIn = 1200ms;
constexpr Duration kRest = 50ms;
// While the run goes on, the machines are asked so seldom that it costs them nothing.
constexpr Duration kLookEvery = 1s;
constexpr Duration kFoundingLimit = 60s;

std::map<CellNumber, Epoch> read_epochs(const FleetFile& fleet) {
  std::map<CellNumber, Epoch> epochs;
  for (const NodeEntry& node : fleet.nodes) {
    if (node.member.role != Role::stage || epochs[node.member.cell] != 0) continue;
    const auto status = ask_nodes(fleet, {node.member.name}, "/status").front();
    if (status) epochs[node.member.cell] = parse_json(status->body).at("epoch").to_number<Epoch>();
  }
  for (const auto& [cell, epoch] : epochs) {
    if (epoch == 0) throw std::runtime_error(fmt::format("no member of cell {} runs and is founded", cell));
  }
  return epochs;
}

class Conductor {
 public:
  Conductor(const Scenario& scenario, Site& site)
      : scenario_(scenario),
        options_(site.options()),
        site_(site),
        crew_(site),
        faults_(scenario, options_.fleet, crew_) {}

  Evidence play() {
    for (int slack = 1; !set_up(slack); slack *= 2) {
      spdlog::warn(
          "the viewers of the timed battles were not seated in time: starting again with twice as long");
    }
    const Start start{site_.wall_now() - elapsed() / 1ms};
    crew_.ask(order::Tell{line_of(start)});
    run_until(0s);
    spdlog::info("time 0: playing for {} s", to_seconds(scenario_.duration));
    crew_.ask(order::Meter{true});
    run_until(scenario_.duration);
    crew_.ask(order::Meter{false});
    while (look().progress != Progress::finished) run_until(elapsed() + 4 * kRest);
    return gather();
  }

 private:
  Duration elapsed() const { return steady_now() - zero_; }

  void start() {
    const FleetFile& fleet = options_.fleet;
    crew_.ask(order::StartNodes{});
    std::vector<CellNumber> cells;
    cells.reserve(fleet.cells.size());
    for (const Cell& cell : fleet.cells) cells.push_back(cell.number);
    if (!options_.running) found_cells(fleet, cells, kFoundingLimit, [this] { site_.idle(); });
    crew_.ask(order::AwaitNodes{});
    // The key tells a run's battles and votes from those of earlier runs on the same nodes.
    crew_.ask(order::StartParts{mix64(scenario_.seed, options_.running ? client::wall_now() : 0),
                                read_epochs(fleet)});
    spdlog::info("{} nodes are up, and the parts are connecting", fleet.nodes.size());
  }

  // A battle's clock starts at its creation, so the timed ones need time 0 before their viewers are seated.
  // They come last, and get twice as long as the others took. False if that was not enough.
  bool set_up(int slack) {
    start();
    Answer parts;
    for (; (parts = look()).progress < Progress::prepared; site_.idle(kRest)) {
    }
    const size_t count = options_.local() ? options_.parts : options_.fleet.edge_urls().size();
    const std::optional<Duration> least = setup_time(scenario_, count, options_.local());
    if (!least) {
      faults_.copy_disks();
      fix_zero(kLeadIn);
      return true;
    }
    const Duration setup = slack * std::max(*least, from_seconds(2 * parts.preparing_s));
    if (setup > Platform::kLongestSetup / 2) throw std::runtime_error("the setup takes too long");
    fix_zero(setup + kLeadIn);
    for (; look().progress < Progress::seated; site_.idle(kRest)) {
      if (elapsed() > -kLeadIn / 2) return false;
    }
    spdlog::info("all viewers are seated, {:.1f} s before time 0", -to_seconds(elapsed()));
    site_.idle(-elapsed() - kLeadIn);
    faults_.copy_disks();
    return true;
  }

  void fix_zero(Duration ahead) {
    zero_ = steady_now() + ahead;
    crew_.ask(order::SetZero{site_.wall_now() + ahead / 1ms});
  }

  Answer look() {
    Answer all;
    for (const Answer& answer : crew_.ask(order::Look{})) {
      all.progress = std::min(all.progress, answer.progress);
      all.preparing_s = std::max(all.preparing_s, answer.preparing_s);
    }
    return all;
  }

  // No look comes just before a fault, which a slow machine would then hold up.
  void run_until(Duration until) {
    for (Duration next_look = elapsed() + kLookEvery; elapsed() < until;) {
      faults_.advance([this] { return elapsed(); });
      const Duration next = std::min(faults_.next_due(), until);
      if (elapsed() >= next_look && elapsed() + kLookEvery < next) {
        look();
        next_look = elapsed() + kLookEvery;
      }
      site_.idle(std::min(next - elapsed(), kRest));
    }
  }

  Evidence gather() {
    Evidence evidence{
        .notices = faults_.notices(), .failures = faults_.failures(), .nonces = site_.ids().nonces()};
    for (Answer& answer : crew_.ask(order::Finish{})) {
      evidence.usage.add(answer.usage);
      std::ranges::move(answer.failures, std::back_inserter(evidence.failures));
      if (!options_.local()) evidence.machines.push_back(std::move(answer.machine));
      for (std::string& record : answer.records)
        evidence.parts.push_back(PartRecord::unpack(std::exchange(record, {})));
    }
    return evidence;
  }

  const Scenario& scenario_;
  const RunOptions& options_;
  Site& site_;
  Crew crew_;
  Faults faults_;
  Time zero_;
};

}  // namespace

std::set<std::string> RunOptions::machines() const {
  if (local()) return {};
  std::set<std::string> names(roster.players.begin(), roster.players.end());
  for (const NodeEntry& node : fleet.nodes) names.insert(node.machine);
  return names;
}

std::optional<Evidence> play_run(const Scenario& scenario, const RunOptions& options) {
  const bool shapes =
      scenario.viewers.has_path() || std::ranges::any_of(scenario.events, &Event::needs_firewall);
  std::optional<PrivateNetwork> network;
  if (options.local() && shapes) network.emplace();
  Site site(scenario, options);
  if (options.local() || options.machine == options.fleet.nodes.front().machine)
    return Conductor(scenario, site).play();
  follow_orders(site);
  return std::nullopt;
}

}  // namespace duelcast::load
