// What speaks against an edit of the fleet file. Each is judged once, from the file before it to the last,
// whatever options or editor have made it.
#pragma once

#include "fleet/cell_view.h"

namespace duelcast {

// Empty if the cell is idle and will stay so. `reports` are from ask_statuses.
std::string why_not_remove(const FleetFile& file, const boost::json::array& reports, const CellView& cell);

// Throws Refusal if running nodes could not follow the edit, or if it moves most of a cell without `carry`.
// Then it records in `after` what was carried or removed, and gives what the operator must know of that.
std::string settle_edit(const FleetFile& before, FleetFile& after, bool carry);

// Throws Refusal if the machines of a fleet that has [join] would undo the edit, or suffer from it.
void check_with_machines(const FleetFile& before, const FleetFile& after);

// Asks the nodes if the edit removes a cell or moves a member, and throws Refusal unless they show that no
// data would be lost.
void check_with_nodes(const FleetFile& before, const FleetFile& after);

}  // namespace duelcast
