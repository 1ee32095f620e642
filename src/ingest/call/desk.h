#pragma once

#include "common/battles/outbox.h"
#include "ingest/call/messages.h"

namespace duelcast::call {

// The two ingest nodes nearest to a battle's home that this node does not know to be down.
std::vector<NodeId> desks_of(const Node& node, const BattleId& battle);

// Tells the nodes that have callers in a battle of each other. They then talk directly, so a call that runs
// needs no desk.
class Desk {
 public:
  Desk(Node& node, stage::Outbox<Notices>& outbox) : node_(node), outbox_(outbox) {}

  void take(NodeId from, const Meet& meet);

 private:
  void sweep();

  Node& node_;
  stage::Outbox<Notices>& outbox_;
  // With the time of each node's last Meet.
  absl::btree_map<BattleId, absl::btree_map<NodeId, Time>> battles_;
  Timer sweep_{node_, [this] { sweep(); }};
};

}  // namespace duelcast::call
