#include "load/excuses.h"

#include "load/battle_ids.h"

namespace duelcast::load {

using FaultKind = check::Fault::Kind;

namespace {

using Names = std::vector<std::string>;

// Which groups of working nodes have a way to each other. A group that is gone is an outage already.
class Ways {
 public:
  explicit Ways(const std::vector<Cut>& cuts) : cuts_(cuts.begin(), cuts.end()) {}

  bool join(const Names& these, const Names& those, const Names& relays = {}) const {
    const auto reaches_those = [&](const std::string& node) { return reaches(node, those); };
    const auto passes_on = [&](const std::string& relay) {
      return reaches(relay, these) && reaches_those(relay);
    };
    return these.empty() || those.empty() || std::ranges::any_of(these, reaches_those) ||
           std::ranges::any_of(relays, passes_on);
  }

 private:
  bool reaches(const std::string& node, const Names& others) const {
    return std::ranges::any_of(others, [&](const std::string& other) {
      return !cuts_.contains({node, other}) && !cuts_.contains({other, node});
    });
  }

  std::set<Cut> cuts_;
};

// Each battle that shares a stage shard with one that held any of these ranks at that time.
check::Scope shards_of(const std::vector<Rank>& ranks, Duration at, const std::vector<PlannedBattle>& plan,
                       const std::vector<BattleId>& ids) {
  std::set<LogId> shards;
  for (const Rank rank : ranks) shards.insert(ids.at(battle_at(plan, rank, at)).shard);
  check::Scope scope{.all = false};
  for (const BattleId& id : ids) {
    if (shards.contains(id.shard)) scope.nonces.push_back(id.nonce);
  }
  std::ranges::sort(scope.nonces);
  return scope;
}

std::set<Loss> outages_in(const std::string& region, const FleetFile& fleet,
                          const std::set<std::string>& failed, const std::vector<Cut>& cuts) {
  // Each group's size, and its nodes that work.
  std::map<std::pair<Role, CellNumber>, std::pair<size_t, Names>> groups;
  std::map<Role, Names> roles;
  for (const NodeEntry& node : fleet.nodes) {
    if (node.member.region != region) continue;
    auto& [size, working] = groups[{node.member.role, node.member.cell}];
    ++size;
    if (failed.contains(node.member.name)) continue;
    working.push_back(node.member.name);
    roles[node.member.role].push_back(node.member.name);
  }
  const Ways ways(cuts);
  const Names& edges = roles[Role::edge];
  const Names& relays = roles[Role::relay];
  const Names& mixers = roles[Role::mixer];
  std::set<Loss> outages;
  bool tally_left = false;
  for (const auto& [group, nodes] : groups) {
    const auto [role, cell] = group;
    const auto& [size, working] = nodes;
    const bool gone = cell != 0 ? 2 * working.size() <= size : working.empty();
    const auto lose = [&, cell = cell](FaultKind kind, bool lost) {
      if (lost) outages.emplace(kind, cell);
    };
    if (role == Role::tally) {
      const bool counts = !gone && ways.join(roles[Role::stage], working);
      tally_left = tally_left || counts;
      lose(FaultKind::lanes, !counts || !ways.join(edges, working, relays));
    } else if (role == Role::stage) {
      lose(FaultKind::role, gone || !ways.join(edges, working));
      lose(FaultKind::no_stage, gone);
      lose(FaultKind::picture, !ways.join(mixers, working));
    } else if (role == Role::edge) {
      lose(FaultKind::role, gone);
    } else if (role == Role::relay) {
      lose(FaultKind::picture, gone || !ways.join(edges, relays) || !ways.join(relays, mixers));
    } else {
      lose(FaultKind::picture, gone || !ways.join(edges, mixers, relays));
    }
  }
  if (!tally_left) outages.emplace(FaultKind::tally, 0);
  return outages;
}

}  // namespace

// What a region lacks is an outage of its own battles.
std::set<Loss> outages_from(const FleetFile& fleet, const std::set<std::string>& failed,
                            const std::vector<Cut>& cuts) {
  std::map<std::string, std::set<CellNumber>> stage_cells;
  for (const NodeEntry& node : fleet.nodes) {
    if (node.member.role == Role::stage && !node.member.region.empty())
      stage_cells[node.member.region].insert(node.member.cell);
  }
  if (stage_cells.empty()) return outages_in("", fleet, failed, cuts);
  std::set<Loss> outages;
  for (const auto& [region, cells] : stage_cells) {
    for (const auto& [kind, cell] : outages_in(region, fleet, failed, cuts)) {
      for (const CellNumber each : cell == 0 ? cells : std::set{cell}) outages.emplace(kind, each);
    }
  }
  return outages;
}

bool asks_for_outage(const Event& event) {
  if (event.role >= Event::Role::twin) return event.role == Event::Role::region;
  // The edges, relays or mixers that serve some battles are all of their role only by chance.
  const bool of_cells = event.hits(Role::stage) || event.hits(Role::tally);
  return event.pick >= Event::Pick::majority && (of_cells || !event.battles);
}

check::Scope scope_of(const std::optional<std::vector<Rank>>& ranks, std::vector<CellNumber> stage_cells,
                      const std::vector<PlannedBattle>& plan, const std::vector<uint64_t>& nonces) {
  if (!ranks) return {};
  check::Scope scope{.all = false, .stage_cells = std::move(stage_cells)};
  const std::set<Rank> touched(ranks->begin(), ranks->end());
  for (BattleNumber battle = 0; battle < plan.size(); ++battle) {
    if (touched.contains(plan[battle].rank)) scope.nonces.push_back(nonces.at(battle));
  }
  std::ranges::sort(scope.nonces);
  return scope;
}

void add_faults(const std::vector<Notice>& notices, WallMs start_ms,
                const std::vector<std::string>& edge_names, const std::vector<PlannedBattle>& plan,
                const std::vector<BattleId>& ids, std::vector<check::Fault>& faults) {
  const std::vector<uint64_t> nonces = nonces_of(ids);
  for (const Notice& notice : notices) {
    const auto* fault = std::get_if<Fault>(&notice);
    if (fault == nullptr) continue;
    const WallMs from = start_ms + check::to_ms(fault->at);
    const auto until = [&](WallMs otherwise) {
      return fault->until ? start_ms + check::to_ms(*fault->until) : otherwise;
    };
    std::vector<uint32_t> edges;
    for (const std::string& node : fault->nodes) {
      const auto edge = std::ranges::find(edge_names, node);
      if (edge != edge_names.end()) edges.push_back(edge - edge_names.begin());
    }
    if (fault->slow) {
      faults.push_back({FaultKind::slow, from, until(from),
                        scope_of(fault->ranks, fault->stage_cells, plan, nonces), edges, fault->region});
      continue;
    }
    // The work of a node that stays down has gone to others, so it touches no battle for long.
    if (edges.size() < fault->nodes.size()) {
      faults.push_back({FaultKind::minority,
                        from,
                        until(from),
                        scope_of(fault->ranks, fault->stage_cells, plan, nonces),
                        {},
                        fault->region});
    }
    faults.push_back({FaultKind::minority, from, until(check::kStillOpen), {.all = false}, edges});
    if (!fault->watched.empty()) {
      faults.push_back(
          {FaultKind::watcher, from, until(check::kStillOpen), scope_of(fault->watched, {}, plan, nonces)});
    }
    // No client can tell when a new leader has taken over.
    if (fault->led.empty()) continue;
    const WallMs led_again =
        std::min(until(check::kStillOpen), from + check::to_ms(check::kMinorityInterrupts));
    faults.push_back({FaultKind::spell, from, led_again, shards_of(fault->led, fault->at, plan, ids)});
    if (fault->staged.empty()) continue;
    faults.push_back(
        {FaultKind::no_stage_leader, from, led_again, shards_of(fault->staged, fault->at, plan, ids)});
  }
}

}  // namespace duelcast::load
