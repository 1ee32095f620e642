// How a cell's member finds out that it has lost a role which the others still have. A node that finds it
// silent tells the others, and they pass that on. When the whole role is gone nobody complains, so nothing is
// handed round.
#pragma once

#include "runtime/node/link_use.h"
#include "runtime/node/node.h"

namespace duelcast {

// Every node calls this when a peer's health has changed.
void complain_about_cell_of(Node& node, NodeId peer);

// A member's side.
class Complaints {
 public:
  explicit Complaints(Node& node);

  // It has heard no node of a role since one of them complained.
  bool starved() const;

 private:
  void take(NodeId complainer);

  Node& node_;
  // The first complaint since the role was last heard.
  std::array<Time, kRoles.size()> since_{};
};

}  // namespace duelcast
