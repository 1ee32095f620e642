// What the running nodes say against an edit of the fleet file that cannot be undone.
#pragma once

#include "fleet/cell_view.h"

namespace duelcast {

// Empty if the cell is idle and will stay so. `reports` are from ask_statuses.
std::string why_not_remove(const FleetFile& file, const boost::json::array& reports, const CellView& cell);

// Asks the nodes if the edit removes a cell or moves a member, and throws Refusal unless they show that no
// data would be lost.
void check_with_nodes(const FleetFile& before, const FleetFile& after);

}  // namespace duelcast
