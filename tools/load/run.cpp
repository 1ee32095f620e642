#include "load/run.h"

#include <spdlog/spdlog.h>

#include "check/packing.h"
#include "contracts/protocol/battle_json.h"
#include "fleet/admin_client.h"
#include "load/faults.h"
#include "load/private_network.h"
#include "load/sizing.h"

namespace duelcast::load {
namespace {

using client::steady_now;

// From the end of the setup to time 0.
constexpr Duration kLeadIn = 1200ms;
constexpr Duration kRest = 50ms;
// While the run goes on, the machines are asked so seldom that it costs them nothing.
constexpr Duration kLookEvery = 1s;
constexpr Duration kFleetRest = 250ms;
constexpr Duration kProgressEvery = 5s;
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

  RunResult play() {
    try {
      crew_.assemble();
    } catch (const Refusal&) {
      throw;
    } catch (const std::exception& error) {
      return abandon(error.what());
    }
    try {
      return {conduct()};
    } catch (const std::exception& error) {
      return abandon(error.what());
    }
  }

 private:
  Evidence conduct() {
    for (int slack = 1; !set_up(slack); slack *= 2) {
      if (options_.one_setup) {
        failures_.emplace_back("some viewers of the timed battles were not seated before time 0");
        faults_.copy_disks();
        break;
      }
      spdlog::warn(
          "the viewers of the timed battles were not seated in time: starting again with twice as long");
    }
    crew_.ask_in_time(order::Tell{line_of(Start{zero_ms_})});
    run_until(0s);
    spdlog::info("time 0: playing for {} s", to_seconds(scenario_.duration));
    crew_.ask_in_time(order::Meter{true});
    run_until(scenario_.duration);
    crew_.ask_in_time(order::Meter{false});
    await_parts();
    announce("all parts have finished");
    return gather();
  }

  // The parts are not looked at in one instant, so only two equal looks show that nobody is on a road.
  void await_parts() {
    for (PartsState parts, before; (parts = look()).progress != Progress::finished; before = parts) {
      if (parts.at_rest() && parts == before) crew_.ask_in_time(order::Dismiss{});
      if (elapsed() > scenario_.calm_from() + kLongestWindDown + options_.patience())
        throw std::runtime_error("some parts never finished");
      run_until(elapsed() + kFleetRest);
    }
  }

  RunResult abandon(const std::string& reason) {
    spdlog::error("the run has broken down: {}", reason);
    RunResult result{.evidence = {.failures = faults_.failures()}, .breakdown = Breakdown{reason}};
    if (zero_ms_ != 0) result.breakdown->at = elapsed();
    const WallMs origin = zero_ms_ != 0 ? zero_ms_ : site_.wall_now();
    try {
      std::ranges::move(crew_.abandon(), std::back_inserter(result.evidence.failures));
    } catch (const Interrupted&) {
      spdlog::warn("not waiting for the other machines");
    }
    result.evidence.machines = machines_since(origin);
    return result;
  }

  std::vector<MachineUsage> machines_since(WallMs origin) const {
    std::vector<MachineUsage> machines;
    for (const auto& [name, told] : crew_.machines()) {
      MachineUsage& machine = machines.emplace_back(MachineUsage{name});
      for (const auto& [second, figures] : told.seconds)
        machine.seconds[second - static_cast<int64_t>(origin / 1000)] = figures;
    }
    return machines;
  }

  Duration elapsed() const { return steady_now() - zero_; }
  Duration rest() const { return options_.local() ? kRest : kFleetRest; }

  void start() {
    const FleetFile& fleet = options_.fleet;
    zero_ms_ = 0;
    crew_.ask(order::Clear{});
    crew_.ask(order::StartNodes{});
    std::vector<CellNumber> cells;
    cells.reserve(fleet.cells.size());
    for (const Cell& cell : fleet.cells) cells.push_back(cell.number);
    if (!options_.running) found_cells(fleet, cells, kFoundingLimit, [this] { site_.idle(); });
    crew_.ask(order::AwaitNodes{});
    // The key tells a run's battles and votes from those of earlier runs on the same nodes.
    crew_.ask(
        order::StartParts{options_.running ? mix64(scenario_.seed, client::wall_now()) : first_key(scenario_),
                          read_epochs(fleet)});
    spdlog::info("{} nodes are up, and the parts are connecting", fleet.nodes.size());
  }

  // A battle's clock starts at its creation, so the timed ones need time 0 before their viewers are seated.
  // They come last, onto machines that are half full. They get twice as long as the others took, or three
  // times if there is no second try. False if that was not enough.
  bool set_up(int slack) {
    start();
    PartsState parts;
    for (; (parts = look()).progress < Progress::prepared; site_.idle(rest())) {
    }
    const size_t count = options_.local() ? options_.parts : options_.fleet.edge_urls().size();
    const std::optional<Duration> least = setup_time(scenario_, count, options_.local());
    if (!least) {
      faults_.copy_disks();
      fix_zero(kLeadIn);
      return true;
    }
    const Duration setup =
        slack * std::max(*least, from_seconds((options_.one_setup ? 3 : 2) * parts.preparing_s));
    if (setup > Platform::kLongestSetup / 2) throw std::runtime_error("the setup takes too long");
    fix_zero(setup + kLeadIn);
    spdlog::info("the timed battles have {:.1f} s to seat their viewers", to_seconds(setup));
    for (; look().progress < Progress::seated; site_.idle(rest())) {
      if (elapsed() > -kLeadIn / 2) return false;
    }
    // From time 0 on, a part no longer waits for its viewers.
    if (elapsed() >= 0s) return false;
    spdlog::info("all viewers are seated, {:.1f} s before time 0", -to_seconds(elapsed()));
    for (; elapsed() < -kLeadIn - kLookEvery; look()) site_.idle(kLookEvery);
    site_.idle(-elapsed() - kLeadIn);
    faults_.copy_disks();
    return true;
  }

  // The machines' meters count whole seconds of the clock.
  void fix_zero(Duration ahead) {
    const WallMs now = site_.wall_now();
    zero_ms_ = (now + ahead / 1ms + 999) / 1000 * 1000;
    zero_ = steady_now() + 1ms * static_cast<int64_t>(zero_ms_ - now);
    crew_.ask_in_time(order::SetZero{zero_ms_});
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
    Evidence evidence{.docket = site_.docket(), .notices = faults_.notices(), .failures = faults_.failures()};
    std::ranges::copy(failures_, std::back_inserter(evidence.failures));
    std::ranges::copy(hiccups_of(scenario_), std::back_inserter(evidence.notices));
    std::map<std::string, FleetUsage> usages;
    for (Answer& answer : crew_.ask(order::Finish{})) {
      usages[answer.machine.name] = {.pings = answer.usage.pings, .links = answer.usage.links};
      evidence.usage.add(answer.usage);
      std::ranges::move(answer.failures, std::back_inserter(evidence.failures));
    }
    announce("each machine has merged its records");
    check::Record common;
    for (const Answer& answer : crew_.ask(order::Trade{})) {
      common.merge(check::decode_record(answer.packed));
      evidence.traded_bytes += answer.traded_bytes;
    }
    announce(
        fmt::format("the machines have traded {:.1f} MB", 1e-6 * static_cast<double>(evidence.traded_bytes)));
    order::Judge judge{check::encode_record(std::move(common))};
    std::ranges::transform(evidence.notices, std::back_inserter(judge.notices), line_of);
    std::map<std::string, Reading> waits;
    for (Answer& answer : crew_.ask(judge)) {
      const Judgement judgement = Judgement::unpack(answer.packed);
      check::Timings timings = judgement.findings.at_home;
      for (const auto& [region, abroad] : judgement.findings.abroad) timings.merge(abroad);
      waits[answer.machine.name] = waits_of(timings, judgement.notes.lateness);
      evidence.judgement.merge(judgement);
      evidence.timelines[answer.machine.name] = std::move(answer.timeline);
    }
    announce("all battles are judged");
    evidence.machines = machines_since(zero_ms_);
    for (MachineUsage& machine : evidence.machines) {
      machine.waits = waits[machine.name];
      for (const auto& [role, links] : usages[machine.name].links) machine.links += links;
      for (const auto& [role, pings] : usages[machine.name].pings) machine.pings += pings;
    }
    return evidence;
  }

  void announce(std::string_view news) const {
    spdlog::info("{}, {:.1f} s after time 0", news, to_seconds(elapsed()));
  }

  PartsState look() {
    const PartsState parts = crew_.look();
    if (steady_now() < next_progress_) return parts;
    next_progress_ = steady_now() + kProgressEvery;
    const std::string figures = progress_of(crew_.machines());
    if (!figures.empty())
      spdlog::info("{}: {}", zero_ms_ == 0 ? "setup" : fmt::format("{:.0f} s", to_seconds(elapsed())),
                   figures);
    return parts;
  }

  const Scenario& scenario_;
  const RunOptions& options_;
  Site& site_;
  Crew crew_;
  Faults faults_;
  std::vector<std::string> failures_;
  Time next_progress_;
  Time zero_;
  // 0 until it is fixed.
  WallMs zero_ms_ = 0;
};

}  // namespace

std::set<std::string> RunOptions::machines() const {
  if (local()) return {};
  std::set<std::string> names(roster.players.begin(), roster.players.end());
  for (const NodeEntry& node : fleet.nodes) names.insert(node.machine);
  return names;
}

std::optional<RunResult> play_run(const Scenario& scenario, const RunOptions& options) {
  const bool shapes = scenario.has_phones() || scenario.has_regions() ||
                      std::ranges::any_of(scenario.events, &Event::needs_firewall);
  std::optional<PrivateNetwork> network;
  if (options.local() && shapes) network.emplace();
  Site site(scenario, options);
  if (options.local() || options.machine == options.fleet.nodes.front().machine)
    return Conductor(scenario, site).play();
  follow_orders(site);
  return std::nullopt;
}

}  // namespace duelcast::load
