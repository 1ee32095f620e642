// How a cell's member finds out that it has lost a role which the others still have. A node that finds it
// silent tells the others, and they pass that on. When the whole role is gone nobody complains, so nothing is
// handed round.
#pragma once

#include <map>

#include "runtime/node/link_use.h"
#include "runtime/node/node.h"

namespace duelcast {

// Every node calls this when a peer's health has changed.
void complain_about_cell_of(Node& node, NodeId peer);
// Finds out whether the other members of a peer's cell are in reach, which idle links do not show.
void try_cell_of(Node& node, NodeId peer);

// A member's side.
class Complaints {
 public:
  explicit Complaints(Node& node);

  // It has heard no node of a role since one of them complained.
  bool starved() const;

  // Those who have missed another member since the last call. They go with its next pulse, so that a crowd of
  // them adds no packets.
  std::vector<NodeId> pass_on(NodeId member);
  // Another member has passed this on.
  void take(NodeId complainer);

 private:
  Node& node_;
  // One complainer for each member and role.
  std::map<std::pair<NodeId, Role>, NodeId> to_pass_on_;
  // The first complaint since the role was last heard.
  std::array<Time, kAllRoles.size()> since_{};
};

}  // namespace duelcast
