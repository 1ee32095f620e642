#pragma once

#include <functional>

#include "contracts/placement/fleet.h"

namespace duelcast::test {

// What a fleet is made from.
struct Draft {
  std::vector<Member> members;
  std::vector<Cell> cells;
  Settings settings;
  CellNumber highest_removed = 0;
};

inline FleetPtr edited(const Fleet& fleet, const std::function<void(Draft&)>& edit) {
  Draft draft{.settings = fleet.settings()};
  for (const auto& [id, member] : fleet.members()) draft.members.push_back(member);
  for (const auto& [number, cell] : fleet.cells()) draft.cells.emplace_back(cell).members.clear();
  edit(draft);
  return std::make_shared<Fleet>(draft.members, draft.cells, draft.settings, draft.highest_removed);
}

}  // namespace duelcast::test
