#pragma once

#include <absl/container/btree_map.h>

#include "contracts/model/battle.h"
#include "contracts/model/vote.h"
#include "runtime/node/node.h"

namespace duelcast::stage {

// A leader's proof that its battles can take votes. Four times a second it has an edge cast a blank vote in
// each lane. A blank takes the way of that edge's other votes, and comes to the shard with the lane's counts,
// after all that reached the lane before it. The cost does not grow with the shard's battles or their
// audiences.
class Proof {
 public:
  struct Reading {
    // Every lane has brought a blank that was asked for at this time or later.
    Time proved;
    // Since when some lane has brought none, though one was due. Otherwise kNever.
    Time waiting;
  };

  Proof(Node& node, const LogId& shard);

  // A battle's lanes are proved while it is read, and a moment longer.
  Reading read(const Battle& battle);
  void take(const LogId& lane, const VoteId& blank);

 private:
  struct Lane {
    Reading reading;
    Time read;
  };

  void ask();
  NodeId next_edge();

  Node& node_;
  LogId shard_;
  // Tells this leader's blanks from another's. The rest of an ID is the edge, and when it was asked.
  uint32_t mark_;
  absl::btree_map<LogId, Lane> lanes_;
  // Of the battle that was last read. The edges near its home are asked.
  uint64_t nonce_ = 0;
  // The one whose blank came last.
  NodeId edge_ = NodeId::none;
  size_t edges_tried_ = 0;
  Time asked_;
  Timer timer_{node_, [this] { ask(); }};
};

}  // namespace duelcast::stage
