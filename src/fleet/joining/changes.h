// The edits that the fleet makes by itself. None founds, removes or carries a cell.
#pragma once

#include "fleet/joining/calls.h"

namespace duelcast::joining {

struct Changes {
  size_t size() const { return wishes.size() + silent.size() + forgotten.size() + movable.size(); }

  std::vector<Wish> wishes;
  // Machines to drain, to take the members of cells from, and to remove.
  std::vector<std::string> silent;
  std::vector<std::string> lost;
  std::vector<std::string> forgotten;
  // Members whose cells can do without them now. Only these are taken from lost machines.
  std::vector<std::string> movable;
};

// Why the fleet cannot take that machine, or empty. A name in use is not looked for.
std::string why_refused(const Edition& edition, const Wish& wish);

// The next edition, with those of the changes that can be made. It takes long in a large fleet.
Diff draft(const Edition& edition, const Changes& changes, std::span<const Seat> lives);

}  // namespace duelcast::joining
