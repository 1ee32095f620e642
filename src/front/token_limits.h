#pragma once

#include <absl/container/inlined_vector.h>

#include "edge/allowance.h"
#include "edge/session.h"
#include "node/node.h"

namespace duelcast::front {

// Holds each viewer's token to a few WebSockets, and to the rate of votes that one of them has over however
// many HTTP connections. A token is kept for a few seconds after its last vote, so the edge's own speed
// bounds that table.
class TokenLimits {
 public:
  explicit TokenLimits(Node& node);

  // Counts a vote under a checked token, unless it is over the rate.
  bool take_vote(std::string_view token);
  // Counts the socket against a checked token for as long as the returned session lives. Past the limit it
  // closes the token's oldest, so that sockets whose network has gone never lock their viewer out.
  std::unique_ptr<Session> count_socket(std::string_view token, Socket& socket,
                                        std::unique_ptr<Session> session);

 private:
  class Counted;

  void sweep();

  Node& node_;
  absl::flat_hash_map<uint64_t, Allowance> votes_;
  // The oldest first.
  absl::flat_hash_map<uint64_t, absl::InlinedVector<Socket*, 2>> sockets_;
  uint64_t& limited_;
  uint64_t& superseded_;
  Timer sweep_;
};

}  // namespace duelcast::front
