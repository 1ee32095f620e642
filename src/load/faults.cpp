#include "load/faults.h"

#include <fmt/format.h>
#include <sys/wait.h>

#include "front/battle_json.h"

namespace duelcast::load {
namespace {

namespace fs = std::filesystem;
using Kind = Event::Kind;

// A survey starts as late as it can, so that it finds the battles that the fault will.
constexpr Duration kSurveyPerRank = 2ms;
constexpr Duration kShortestSurvey = 250ms;
// The top ranks and the first of an event's own. A battle beyond them counts as served by no victim, which
// holds its viewers to the stricter limit.
constexpr Rank kSurveyedRanks = 1000;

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

std::set<PrivateNetwork::Cut> cuts_of(const Event& event, const FleetFile& fleet, const std::string& victim) {
  const std::string& address = fleet.node(victim).address;
  if (event.kind == Kind::cut) return {{address, ""}};
  std::set<PrivateNetwork::Cut> cuts;
  for (const NodeEntry& node : fleet.nodes) {
    if (node.address != address && std::ranges::count(event.from, node.member.role) > 0) {
      cuts.emplace(address, node.address);
    }
  }
  if (cuts.empty()) throw std::runtime_error(fmt::format("{} has no node to be apart from", victim));
  return cuts;
}

// Nodes that are apart from other roles still make up their cell, and their peers can do their work.
bool keeps_its_role(const Event& event) {
  return event.kind == Kind::apart && event.pick != Event::Pick::all &&
         std::ranges::none_of(event.from, [&](Role role) { return event.hits(role); });
}

}  // namespace

Faults::Faults(const Scenario& scenario, LocalCluster& cluster, UsageMeter& meter,
               const PrivateNetwork* network, fs::path notices)
    : scenario_(scenario),
      cluster_(cluster),
      meter_(meter),
      network_(network),
      notices_(std::move(notices)),
      battles_(plan_battles(scenario)),
      ids_(cluster.file(), run_key(scenario, {})) {
  for (const NodeEntry& node : cluster.file().nodes) {
    if (node.member.role != Role::stage) continue;
    const auto status = parse_json(cluster.admin_get(node.member.name, "/status"));
    ids_.learn(node.member.cell, status.at("epoch").to_number<Epoch>());
  }
  const Duration ahead = kShortestSurvey + kSurveyPerRank * std::min(scenario.battles.count, kSurveyedRanks);
  std::map<Duration, std::vector<const Event*>> by_time;
  for (const Event& event : scenario.events) {
    if (event.is_fault()) by_time[event.at].push_back(&event);
  }
  for (const auto& [at, events] : by_time) {
    const auto loads = std::make_shared<std::future<Loads>>();
    plan(at - ahead, Order::survey, [this, loads, events = events] { *loads = start_survey(events); });
    plan(at, Order::strike, [this, loads, events = events] { strike(events, loads->get()); });
  }
}

void Faults::plan(Duration at, Order order, std::function<void()> step) {
  steps_.emplace(std::pair(at, order), std::move(step));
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

std::future<Loads> Faults::start_survey(const std::vector<const Event*>& events) const {
  std::map<Rank, BattleId> battles;
  const auto add = [&](Ranks ranks) {
    for (Rank rank = ranks.first; ranks.holds(rank) && rank < ranks.first + kSurveyedRanks; ++rank) {
      battles[rank] = ids_.of(battle_at(battles_, rank, clock_()));
    }
  };
  for (const Event* event : events) {
    add(scenario_.ranks_of(*event));
    if (event->role != Event::Role::edge) add({1, scenario_.battles.count});
  }
  std::vector<std::string> names = healthy();
  std::erase_if(names, [&](const std::string& name) {
    const Role role = cluster_.file().node(name).member.role;
    return std::ranges::none_of(events, [role](const Event* event) { return event->hits(role); });
  });
  return std::async(std::launch::async, survey, cluster_.file(), names, battles);
}

void Faults::strike(const std::vector<const Event*>& events, const Loads& loads) {
  const FleetFile& fleet = cluster_.file();
  std::vector<Blow> blows;
  std::vector<std::string> victims;
  std::set<std::string> failed = failed_;
  std::map<std::string, std::set<PrivateNetwork::Cut>> cuts = cuts_;
  for (const Event* event : events) {
    const Blow& blow = blows.emplace_back(
        Blow{event, pick_victims(*event, scenario_.ranks_of(*event), fleet, failed, loads)});
    failed.insert(blow.victims.begin(), blow.victims.end());
    victims.insert(victims.end(), blow.victims.begin(), blow.victims.end());
    if (!event->cuts_links()) continue;
    for (const std::string& name : blow.victims) cuts[name] = cuts_of(*event, fleet, name);
  }
  for (const auto& [event, names] : blows) {
    if (!keeps_its_role(*event)) lost_.insert(names.begin(), names.end());
  }
  cuts_ = std::move(cuts);
  meter_.sample(victims);
  failed_ = failed;

  const Duration began = clock_();
  apply_cuts();
  std::map<Duration, std::vector<Blow>> mends;
  // Killing waits for each process in turn, so all are stopped first.
  for (const std::string& name : victims) {
    if (!cuts_.contains(name)) cluster_.pause(name);
  }
  for (const Blow& blow : blows) {
    if (blow.event->kind != Kind::kill) mends[blow.event->at + blow.event->outage].push_back(blow);
    if (blow.event->kind != Kind::kill && blow.event->kind != Kind::restart) continue;
    for (const std::string& name : blow.victims) {
      cluster_.kill(name);
      meter_.forget(name);
    }
  }
  for (const auto& [event, names] : blows) {
    Fault fault{began, names, ranks_served(fleet, names, loads)};
    if (event->kind != Kind::kill) fault.until = event->at + event->outage;
    for (const std::string& name : names) {
      const Member& member = fleet.node(name).member;
      if (member.role == Role::stage) fault.stage_cells.push_back(member.cell);
    }
    append_notice(notices_, fault);
  }
  announce_outages(clock_(), loads);
  for (const auto& [at, mended] : mends) plan(at, Order::mend, [this, mended = mended] { mend(mended); });
}

void Faults::mend(const std::vector<Blow>& blows) {
  for (const auto& [event, victims] : blows) {
    for (const std::string& name : victims) {
      if (event->kind == Kind::restart) replace_disk(name, event->disk);
      failed_.erase(name);
      lost_.erase(name);
      cuts_.erase(name);
    }
  }
  announce_outages(clock_(), {});
  for (const auto& [event, victims] : blows) {
    for (const std::string& name : victims) {
      if (event->kind == Kind::restart) cluster_.start(name);
      if (event->kind == Kind::pause) cluster_.pause(name, false);
    }
  }
  apply_cuts();
}

void Faults::apply_cuts() {
  std::set<PrivateNetwork::Cut> cuts;
  for (const auto& [name, own] : cuts_) cuts.insert(own.begin(), own.end());
  if (cuts != applied_cuts_) network_->cut(cuts);
  applied_cuts_ = cuts;
}

void Faults::announce_outages(Duration at, const Loads& loads) {
  const FleetFile& fleet = cluster_.file();
  const std::set<Loss> losses = outages_from(fleet, lost_);
  std::erase_if(outages_, [&](const auto& outage) {
    const auto& [loss, began] = outage;
    if (losses.contains(loss)) return false;
    append_notice(notices_, OutageChange{at, began.kind, false, began.ranks, began.stage_cells});
    return true;
  });
  for (const auto& [kind, cell] : losses) {
    OutageChange change{at, kind};
    std::vector<std::string> members;
    for (const NodeEntry& node : fleet.nodes) {
      if (kind == check::Fault::Kind::lanes && node.member.cell == cell) members.push_back(node.member.name);
    }
    if (cell != 0) change.ranks = ranks_served(fleet, members, loads);
    if (cell != 0 && members.empty()) change.stage_cells = {cell};
    if (outages_.try_emplace({kind, cell}, change).second) append_notice(notices_, change);
  }
}

fs::path Faults::old_disk(const std::string& name) const { return cluster_.data_folder(name) += ".old"; }

void Faults::copy_disks() {
  if (std::ranges::count(scenario_.events, Event::Disk::old, &Event::disk) == 0) return;
  for (const std::string& name : healthy()) {
    if (!exists(cluster_.data_folder(name))) continue;
    cluster_.pause(name);
    siginfo_t stopped{};
    waitid(P_PID, cluster_.pid(name), &stopped, WSTOPPED | WEXITED | WNOWAIT);
    fs::copy(cluster_.data_folder(name), old_disk(name), fs::copy_options::recursive);
    cluster_.pause(name, false);
  }
}

void Faults::replace_disk(const std::string& name, Event::Disk disk) {
  const fs::path folder = cluster_.data_folder(name);
  if (disk == Event::Disk::intact || !exists(folder)) return;
  remove_all(folder);
  if (disk == Event::Disk::old) fs::copy(old_disk(name), folder, fs::copy_options::recursive);
}

std::vector<std::string> Faults::healthy() const {
  std::vector<std::string> names;
  for (const NodeEntry& node : cluster_.file().nodes) {
    if (!failed_.contains(node.member.name)) names.push_back(node.member.name);
  }
  return names;
}

std::vector<std::string> Faults::failures() {
  std::vector<std::string> all = failures_;
  for (const std::string& name : healthy()) {
    if (cluster_.pid(name) == 0) all.push_back(name + " died by itself: --data keeps its log");
  }
  return all;
}

}  // namespace duelcast::load
