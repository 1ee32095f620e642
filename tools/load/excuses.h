// What a run's faults amount to for the checks, and whom they touch.
#pragma once

#include <set>

#include "fleet/fleet_file.h"
#include "load/firewall.h"
#include "load/notices.h"
#include "load/plan.h"

namespace duelcast::load {

// An outage, and the cell that it is confined to or 0.
using Loss = std::pair<check::Fault::Kind, CellNumber>;

// What the loss of these nodes and links amounts to, beyond a minority.
std::set<Loss> outages_from(const FleetFile& fleet, const std::set<std::string>& failed,
                            const std::vector<Cut>& cuts = {});

// Whether a fault is meant to take more than a minority.
bool asks_for_outage(const Event& event);

// The battles of these ranks and these stage cells, or all if no ranks are given. `nonces` are by battle.
check::Scope scope_of(const std::optional<std::vector<Rank>>& ranks, std::vector<CellNumber> stage_cells,
                      const std::vector<PlannedBattle>& plan, const std::vector<uint64_t>& nonces);

// Adds the failures of nodes to the outages that the parts have recorded. `ids` are by battle.
void add_faults(const std::vector<Notice>& notices, WallMs start_ms,
                const std::vector<std::string>& edge_names, const std::vector<PlannedBattle>& plan,
                const std::vector<BattleId>& ids, std::vector<check::Fault>& faults);

}  // namespace duelcast::load
