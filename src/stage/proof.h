#pragma once

#include <absl/container/btree_map.h>

#include "node/node.h"
#include "tally/messages.h"

namespace duelcast::stage {

// Proof that battles can take votes. Four times a second, each shard has an edge cast a blank vote in each of
// its lanes. A blank takes the way of that edge's other votes, and is answered only once the shard has
// committed all that reached the lane before it. The cost does not grow with the shard's battles or their
// audiences.
class Proof {
 public:
  struct Reading {
    // Every lane has answered a blank that was asked for at this time or later.
    Time proved = kLongAgo;
    // Since when some lane's blanks have waited without any answer.
    Time waiting = kNever;
  };

  explicit Proof(Node& node);

  // A battle's lanes are proved while it is read, and a moment longer.
  Reading read(const Battle& battle);
  // Asks at once, unless the shard has asked since then.
  void ask_after(const LogId& shard, Time time);

 private:
  struct Lane {
    Time proved;
    Time waiting;
    Time read;
  };
  struct Shard {
    Shard(Proof& proof, const LogId& id) : timer(proof.node_, [&proof, id] { proof.ask(id); }) {}

    absl::btree_map<LogId, Lane> lanes;
    // Of the battle that was last read. The edges near its home are asked.
    uint64_t nonce = 0;
    NodeId edge = NodeId::none;
    size_t edges_tried = 0;
    Time asked = kLongAgo;
    Timer timer;
  };

  void ask(LogId id);
  NodeId next_edge(Shard& shard) const;
  void take(const tally::BlankAnswered& answer);

  Node& node_;
  std::map<LogId, Shard> shards_;
};

}  // namespace duelcast::stage
