#pragma once

#include <absl/container/inlined_vector.h>

#include "runtime/http/session.h"
#include "runtime/node/node.h"

namespace duelcast::api {

// Holds each token to a few WebSockets. Its votes are limited by the edge's VoteAllowance.
class TokenLimits {
 public:
  explicit TokenLimits(Node& node);

  // Counts the socket against a checked token for as long as the returned session lives. Past the limit it
  // closes the token's oldest, so that sockets whose network has gone never lock their viewer out.
  std::unique_ptr<Session> count_socket(uint64_t token, Socket& socket, std::unique_ptr<Session> session);

 private:
  class Counted;

  Node& node_;
  // The oldest first.
  absl::flat_hash_map<uint64_t, absl::InlinedVector<Socket*, 2>> sockets_;
  uint64_t& superseded_;
};

}  // namespace duelcast::api
