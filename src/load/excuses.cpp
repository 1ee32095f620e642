#include "load/excuses.h"

namespace duelcast::load {

using FaultKind = check::Fault::Kind;

std::set<Loss> outages_from(const FleetFile& fleet, const std::set<std::string>& failed) {
  // Each group's nodes, and how many of them have failed.
  std::map<std::pair<Role, CellNumber>, std::pair<size_t, size_t>> groups;
  for (const NodeEntry& node : fleet.nodes) {
    auto& [size, down] = groups[{node.member.role, node.member.cell}];
    ++size;
    down += failed.count(node.member.name);
  }
  std::set<Loss> outages;
  bool tally_left = false;
  for (const auto& [group, counts] : groups) {
    const auto [role, cell] = group;
    const auto [size, down] = counts;
    const bool lost = cell != 0 ? 2 * down >= size : down == size;
    if (lost) outages.emplace(role == Role::tally ? FaultKind::lanes : FaultKind::role, cell);
    tally_left = tally_left || (role == Role::tally && !lost);
  }
  if (!tally_left) outages.emplace(FaultKind::tally, 0);
  return outages;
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
                const std::vector<uint64_t>& nonces, check::Record& record) {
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
    // The work of a node that stays down has gone to others, so it touches no battle for long.
    if (edges.size() < fault->nodes.size()) {
      record.faults.push_back(
          {FaultKind::minority, from, until(from), scope_of(fault->ranks, fault->stage_cells, plan, nonces)});
    }
    record.faults.push_back({FaultKind::minority, from, until(check::kStillOpen), {.all = false}, edges});
  }
}

}  // namespace duelcast::load
