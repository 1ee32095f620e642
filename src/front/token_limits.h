#pragma once

#include "edge/allowance.h"
#include "node/node.h"

namespace duelcast::front {

// Holds each viewer's token to the rate of votes that a WebSocket has, over however many HTTP connections. A
// token is kept for a few seconds after its last vote, so the edge's own speed bounds the table.
class TokenLimits {
 public:
  explicit TokenLimits(Node& node);

  // Counts a vote under a checked token, unless it is over the rate.
  bool take_vote(std::string_view token);

 private:
  void sweep();

  Node& node_;
  absl::flat_hash_map<uint64_t, Allowance> votes_;
  uint64_t& limited_;
  Timer sweep_;
};

}  // namespace duelcast::front
