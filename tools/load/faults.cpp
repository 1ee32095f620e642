#include "load/faults.h"

#include <fmt/format.h>

#include <thread>

#include "contracts/placement/homes.h"

namespace duelcast::load {
namespace {

using Kind = Event::Kind;

// A survey starts as late as it can, so that it finds the battles that the fault will.
constexpr Duration kSurveyPerRank = 30us;
constexpr Duration kShortestSurvey = 250ms;
// It is made again while a node that has not answered may be the one that the fault is for.
constexpr int kMostSurveys = 8;
constexpr Duration kBetweenSurveys = 500ms;
// A slow's victims keep a share of the CPU that they used in this time before it.
constexpr Duration kWeighedFor = 5s;
// After it they must take new work within the first, which is looked at as often as the second.
constexpr Duration kBackAtWork = 60s;
constexpr Duration kLookForWorkEvery = 10s;

std::vector<Rank> ranks_served(const FleetFile& fleet, const std::vector<std::string>& victims,
                               const Loads& loads) {
  std::set<Rank> ranks;
  for (const std::string& name : victims) {
    if (fleet.node(name).member.role == Role::edge || !loads.contains(name)) continue;
    for (const auto& [rank, load] : loads.at(name)) {
      if (load > 0) ranks.insert(rank);
    }
  }
  return {ranks.begin(), ranks.end()};
}

// A member of a cell reports a load of over 1 for what it leads.
std::vector<Rank> ranks_led(const FleetFile& fleet, const std::vector<std::string>& victims,
                            const Loads& loads) {
  std::set<Rank> ranks;
  for (const std::string& name : victims) {
    if (fleet.node(name).member.cell == 0 || !loads.contains(name)) continue;
    for (const auto& [rank, load] : loads.at(name)) {
      if (load > 1) ranks.insert(rank);
    }
  }
  return {ranks.begin(), ranks.end()};
}

std::vector<std::string> those_with(Role role, const FleetFile& fleet, std::vector<std::string> names) {
  std::erase_if(names, [&](const std::string& name) { return fleet.node(name).member.role != role; });
  return names;
}

// The loss of a zone is judged as a short blackout of the battles that any of its nodes serve.
OutageChange blackout_from(const Fault& fault, const Loads& loads) {
  std::set<Rank> ranks;
  for (const std::string& name : fault.nodes) {
    if (!loads.contains(name)) continue;
    for (const auto& [rank, load] : loads.at(name)) ranks.insert(rank);
  }
  return {fault.at, check::Fault::Kind::blackout, true, std::vector(ranks.begin(), ranks.end()),
          fault.stage_cells};
}

std::vector<Cut> cuts_of(const Event& event, const FleetFile& fleet, const std::string& victim) {
  if (event.kind != Kind::apart) return {{victim, ""}};
  std::vector<Cut> cuts;
  for (const NodeEntry& node : fleet.nodes) {
    if (node.member.name != victim && std::ranges::count(event.from, node.member.role) > 0) {
      cuts.emplace_back(victim, node.member.name);
    }
  }
  if (cuts.empty()) throw std::runtime_error(fmt::format("{} has no node to be apart from", victim));
  return cuts;
}

// Nodes that are apart from other roles still make up their cell. Their cuts show whether a way is left.
bool keeps_its_role(const Event& event) {
  return event.kind == Kind::apart &&
         std::ranges::none_of(event.from, [&](Role role) { return event.hits(role); });
}

std::vector<Role> roles_hit(const std::vector<const Event*>& events) {
  std::vector<Role> roles;
  std::ranges::copy_if(kRoles, std::back_inserter(roles), [&](Role role) {
    return std::ranges::any_of(events, [role](const Event* event) { return event->hits(role); });
  });
  return roles;
}

// Whether no node says that it mixes or leads the event's battles, and one that might has not answered. The
// fault would then hit bystanders, or every mixer of the fleet. A local run leaves no answer behind.
bool victims_unknown(const Event& event, Ranks ranks, const FleetFile& fleet,
                     const std::set<std::string>& failed, const Loads& loads) {
  if (!event.battles || event.role > Event::Role::machine) return false;
  bool silent = false;
  for (const NodeEntry& node : fleet.nodes) {
    const Member& member = node.member;
    const bool tells = event.takes_machines() ? member.role == Role::mixer : event.hits(member.role);
    if (!tells || node.machine.empty() || failed.contains(member.name)) continue;
    if (!loads.contains(member.name)) {
      silent = true;
      continue;
    }
    for (const auto& [rank, load] : loads.at(member.name)) {
      if (ranks.holds(rank) && (member.cell == 0 || load > 1)) return false;
    }
  }
  return silent;
}

std::vector<CellNumber> stage_cells_of(const FleetFile& fleet, const std::vector<std::string>& names) {
  std::vector<CellNumber> cells;
  for (const std::string& name : names) {
    const Member& member = fleet.node(name).member;
    if (member.role == Role::stage) cells.push_back(member.cell);
  }
  return cells;
}

// Among these, or else among all.
std::vector<Rank> ranks_in(Region region, const std::optional<std::vector<Rank>>& among,
                           const Scenario& scenario) {
  std::vector<Rank> ranks;
  for (Rank rank = 1; rank <= scenario.battles.count; ++rank) {
    if (scenario.regions.of_rank(rank) == region && (!among || std::ranges::binary_search(*among, rank)))
      ranks.push_back(rank);
  }
  return ranks;
}

}  // namespace

Faults::Faults(const Scenario& scenario, const FleetFile& fleet, Crew& crew)
    : scenario_(scenario), fleet_(fleet), crew_(crew) {
  const Duration ahead = kShortestSurvey + kSurveyPerRank * scenario.battles.count;
  std::map<Duration, std::vector<const Event*>> by_time;
  for (const Event& event : scenario.events) {
    if (event.isolates_a_region()) {
      const Region region = scenario.regions.of_rank(scenario.ranks_of(event).first);
      plan(event.at, Turn::strike, [this, region, until = event.at + event.outage] {
        isolate(region, true);
        plan(until, Turn::mend, [this, region] { isolate(region, false); });
      });
      continue;
    }
    if (event.is_fault()) by_time[event.at].push_back(&event);
    if (event.kind != Kind::slow) continue;
    const order::Weigh weigh{static_cast<uint32_t>(&event - scenario.events.data())};
    plan(event.at - kWeighedFor, Turn::survey, [this, weigh] { crew_.ask(weigh); });
  }
  for (const auto& [at, events] : by_time) {
    const auto loads = std::make_shared<Loads>();
    plan(at - ahead, Turn::survey, [this, loads, events = events] { *loads = survey(events); });
    std::vector<const Event*> failures = events;
    std::erase_if(failures, [](const Event* event) { return event->kind == Kind::slow; });
    if (!failures.empty()) plan(at, Turn::strike, [this, loads, failures] { strike(failures, *loads); });
    for (const Event* event : events) {
      if (event->kind == Kind::slow)
        plan(at, Turn::strike, [this, loads, event] { slow_down(*event, *loads); });
    }
  }
}

void Faults::plan(Duration at, Turn turn, std::function<void()> step) {
  steps_.emplace(std::pair(at, turn), std::move(step));
}

void Faults::copy_disks() {
  if (std::ranges::count(scenario_.events, Event::Disk::old, &Event::disk) > 0) crew_.ask(order::CopyDisks{});
}

void Faults::advance(const std::function<Duration()>& clock) {
  clock_ = clock;
  while (next_due() <= clock()) {
    const auto step = steps_.extract(steps_.begin());
    try {
      step.mapped()();
    } catch (const std::exception& error) {
      failures_.push_back(fmt::format("the fault step at {} s could not be carried out: {}",
                                      to_seconds(step.key().first), error.what()));
    }
  }
}

Loads Faults::survey(const std::vector<const Event*>& events, std::vector<std::string> nodes) {
  const order::Survey survey{.roles = roles_hit(events),
                             .at_ms = static_cast<uint64_t>(std::max(clock_(), Duration::zero()) / 1ms),
                             .nodes = std::move(nodes)};
  Loads loads;
  const auto unknown = [&](const Event* event) {
    return victims_unknown(*event, scenario_.ranks_of(*event), fleet_, failed_, loads);
  };
  for (int made = 1;; ++made) {
    for (Answer& answer :
         survey.nodes.empty() ? crew_.ask_in_time(survey) : crew_.ask(survey, survey.nodes)) {
      for (auto& [name, load] : answer.loads) loads[name] = std::move(load);
    }
    if (made == kMostSurveys || std::ranges::none_of(events, unknown)) return loads;
    std::this_thread::sleep_for(kBetweenSurveys);
  }
}

void Faults::strike(const std::vector<const Event*>& events, const Loads& loads) {
  std::vector<Blow> blows;
  std::vector<std::string> victims;
  std::set<std::string> failed = failed_;
  std::map<std::string, std::vector<Cut>> cuts = cuts_;
  order::Change change;
  for (const Event* event : events) {
    if (victims_unknown(*event, scenario_.ranks_of(*event), fleet_, failed_, loads)) {
      failures_.push_back(fmt::format(
          "a fault at {} s was left out, as the nodes that it is for did not answer", to_seconds(event->at)));
      continue;
    }
    const Blow& blow = blows.emplace_back(
        Blow{event, pick_victims(*event, scenario_.ranks_of(*event), fleet_, failed, loads)});
    for (const std::string& name : blow.victims) {
      failed.insert(name);
      victims.push_back(name);
      if (event->needs_firewall()) cuts[name] = cuts_of(*event, fleet_, name);
      if (event->kind == Kind::pause) change.pause.push_back(name);
      if (event->kind == Kind::kill || event->kind == Kind::restart) change.kill.push_back(name);
    }
  }
  if (blows.empty()) return;
  crew_.ask(order::Sample{victims}, victims);
  cuts_ = std::move(cuts);
  failed_ = std::move(failed);

  const Duration began = clock_();
  order_change(change);
  std::map<Duration, std::vector<Blow>> mends;
  for (const auto& [event, names] : blows) {
    if (!keeps_its_role(*event)) lost_.insert(names.begin(), names.end());
    Fault fault{began, names, ranks_served(fleet_, names, loads)};
    fault.led = ranks_led(fleet_, names, loads);
    fault.staged = ranks_led(fleet_, those_with(Role::stage, fleet_, names), loads);
    fault.watched = ranks_served(fleet_, those_with(Role::relay, fleet_, names), loads);
    if (event->kind != Kind::kill) {
      fault.until = event->at + event->outage;
      mends[*fault.until].push_back({event, names});
    }
    fault.stage_cells = stage_cells_of(fleet_, names);
    if (asks_for_outage(*event)) asking_[event] = names;
    fault.region = region_of(names);
    notices_.emplace_back(fault);
    if (event->loses_a_region()) lose_region(*event, fault);
    if (event->role == Event::Role::zone)
      announce_briefly(blackout_from(fault, loads), check::kZoneInterrupts, fault);
  }
  announce_outages(clock_(), loads);
  for (const auto& [at, mended] : mends) plan(at, Turn::mend, [this, mended = mended] { mend(mended); });
}

void Faults::isolate(Region region, bool begins) {
  begins ? isolated_.push_back(region) : void(isolated_.erase(std::ranges::find(isolated_, region)));
  crew_.ask(order::Isolate{isolated_});
  announce(
      OutageChange{.at = clock_(), .kind = check::Fault::Kind::parted, .begins = begins, .region = region});
}

// Its own battles' outage follows from the loss of their cells.
void Faults::lose_region(const Event& event, const Fault& fault) {
  const Region region = scenario_.regions.of_rank(scenario_.ranks_of(event).first);
  region_was_lost_ = true;
  announce_briefly({.at = fault.at, .kind = check::Fault::Kind::parted, .region = region},
                   check::kRegionInterrupts, fault);
  announce(RegionHealth{fault.at, region, true});
  if (!fault.until) return;
  plan(*fault.until + check::kAfterFault, Turn::mend, [this, region] {
    announce(RegionHealth{clock_(), region, false});
  });
}

std::optional<Region> Faults::region_of(const std::vector<std::string>& nodes) const {
  if (!scenario_.has_regions() || region_was_lost_) return std::nullopt;
  std::set<Region> regions;
  for (const std::string& name : nodes) regions.insert(placed_->homes().region_of(node_id(name)));
  return regions.size() == 1 ? std::optional(*regions.begin()) : std::nullopt;
}

void Faults::slow_down(const Event& event, const Loads& loads) {
  std::set<std::string> unfit = failed_;
  unfit.insert(slowed_.begin(), slowed_.end());
  const std::vector<std::string> victims =
      pick_victims(event, scenario_.ranks_of(event), fleet_, unfit, loads);
  const auto number = static_cast<uint32_t>(&event - scenario_.events.data());
  const Duration until = event.at + event.outage;
  notices_.emplace_back(Fault{.at = clock_(),
                              .nodes = victims,
                              .ranks = ranks_served(fleet_, victims, loads),
                              .stage_cells = stage_cells_of(fleet_, victims),
                              .until = until,
                              .slow = true,
                              .region = region_of(victims)});
  slowed_.insert(victims.begin(), victims.end());
  plan(until, Turn::mend, [this, number, victims, until, loads] {
    crew_.ask(order::Slow{number}, victims);
    for (const std::string& name : victims) slowed_.erase(name);
    // One that had no work of its own is owed none.
    std::vector<std::string> workers = victims;
    std::erase_if(workers,
                  [&](const auto& name) { return !took_new_work(fleet_.node(name).member, {}, loads); });
    if (until + kBackAtWork <= scenario_.duration) await_new_work(workers, {}, until + kBackAtWork);
  });
  crew_.ask(order::Slow{number, by_machine(fleet_, victims)}, victims);
}

void Faults::await_new_work(std::vector<std::string> nodes, const std::optional<Loads>& before,
                            Duration deadline) {
  std::erase_if(nodes,
                [&](const std::string& name) { return failed_.contains(name) || slowed_.contains(name); });
  if (nodes.empty()) return;
  const Loads now = survey({}, nodes);
  std::erase_if(nodes, [&](const std::string& name) {
    return before && took_new_work(fleet_.node(name).member, *before, now);
  });
  if (clock_() < deadline) {
    return plan(std::min(clock_() + kLookForWorkEvery, deadline), Turn::survey,
                [this, nodes, now, deadline] { await_new_work(nodes, now, deadline); });
  }
  for (const std::string& name : nodes)
    failures_.push_back(name + " took no new work in the minute after it was slow");
}

std::set<Loss> Faults::outages_asked_for() const {
  std::set<std::string> lost;
  std::vector<Cut> cuts;
  for (const auto& [event, victims] : asking_) {
    for (const NodeEntry& node : fleet_.nodes) {
      if (event->hits(node.member.role) && !keeps_its_role(*event)) lost.insert(node.member.name);
    }
    for (const std::string& name : victims) {
      if (cuts_.contains(name)) std::ranges::copy(cuts_.at(name), std::back_inserter(cuts));
    }
  }
  // An `apart` of all that are left asks for an outage, whatever took the others.
  std::set<Loss> asked = outages_from(fleet_, lost);
  if (cuts.empty()) return asked;
  const std::set<Loss> without_cuts = outages_from(fleet_, lost_);
  std::ranges::set_difference(outages_from(fleet_, lost_, cuts), without_cuts,
                              std::inserter(asked, asked.end()));
  return asked;
}

void Faults::mend(const std::vector<Blow>& blows) {
  order::Change change;
  for (const auto& [event, victims] : blows) {
    asking_.erase(event);
    for (const std::string& name : victims) {
      if (event->kind == Kind::restart) change.start[name] = event->disk;
      if (event->kind == Kind::pause) change.resume.push_back(name);
      failed_.erase(name);
      lost_.erase(name);
      cuts_.erase(name);
    }
  }
  announce_outages(clock_(), {});
  order_change(change);
}

std::vector<Cut> Faults::all_cuts() const {
  std::vector<Cut> all;
  for (const auto& [name, cuts] : cuts_) std::ranges::copy(cuts, std::back_inserter(all));
  return all;
}

void Faults::order_change(order::Change change) {
  change.failed.assign(failed_.begin(), failed_.end());
  change.cuts = all_cuts();
  crew_.ask_in_time(change);
}

void Faults::announce(const Notice& notice) {
  notices_.push_back(notice);
  crew_.ask_in_time(order::Tell{line_of(notice)});
}

void Faults::announce_briefly(OutageChange outage, Duration longest, const Fault& cause) {
  announce(outage);
  outage.at = std::min(outage.at + longest, cause.until.value_or(Duration::max()));
  outage.begins = false;
  announce(outage);
}

void Faults::announce_outages(Duration at, const Loads& loads) {
  const std::set<Loss> losses = outages_from(fleet_, lost_, all_cuts());
  std::erase_if(outages_, [&](const auto& outage) {
    const auto& [loss, began] = outage;
    if (losses.contains(loss)) return false;
    announce(OutageChange{at, began.kind, false, began.ranks, began.stage_cells});
    return true;
  });
  const std::set<Loss> asked = outages_asked_for();
  if (std::ranges::any_of(
          losses, [&](const Loss& loss) { return !outages_.contains(loss) && !asked.contains(loss); })) {
    failures_.push_back(
        fmt::format("the faults at {:.1f} s made an outage that the scenario did not ask for, as the fleet "
                    "cannot do without {}",
                    to_seconds(at), fmt::join(failed_, ", ")));
  }
  for (const auto& [kind, cell] : losses) {
    OutageChange change{at, kind};
    std::vector<std::string> members;
    for (const NodeEntry& node : fleet_.nodes) {
      if (kind == check::Fault::Kind::lanes && node.member.cell == cell) members.push_back(node.member.name);
    }
    if (cell != 0) change.ranks = ranks_served(fleet_, members, loads);
    // The survey of an `apart` covers only its victims' role.
    if (!members.empty() && change.ranks->empty()) change.ranks.reset();
    if (!members.empty() && scenario_.has_regions())
      change.ranks = ranks_in(placed_->homes().region_of(cell), change.ranks, scenario_);
    if (cell != 0 && members.empty()) change.stage_cells = {cell};
    if (outages_.try_emplace({kind, cell}, change).second) announce(change);
  }
}

}  // namespace duelcast::load
