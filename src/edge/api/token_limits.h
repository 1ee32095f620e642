#pragma once

#include <absl/container/inlined_vector.h>

#include <boost/circular_buffer.hpp>

#include "runtime/http/http_server.h"
#include "runtime/http/web_socket.h"
#include "runtime/node/node.h"

namespace duelcast::api {

// Holds each token to a few WebSockets. Its votes are limited by the edge's VoteAllowance.
class TokenLimits {
 public:
  using Tokens = absl::InlinedVector<uint64_t, 2>;

  explicit TokenLimits(Node& node);

  // Counts the socket against a checked token for as long as the returned session lives. Past the limit it
  // closes the token's oldest, so that sockets whose network has gone never lock their viewer out.
  std::unique_ptr<Session> count_socket(uint64_t token, Socket& socket, std::unique_ptr<Session> session);
  // From now on the socket counts against these tokens and no others.
  void recount(Socket& socket, const Tokens& tokens);

  // Each viewer's socket that came past the limit of connections holds one.
  std::shared_ptr<http::Place> take_place(uint64_t token);
  // Evicts the oldest such socket of the token that has had most places of late, if that is at least two
  // more than `token` has had. So tokens that keep dialling take turns with all others.
  bool free_place_for(uint64_t token);

  size_t extra_viewer_sockets() {
    forget_left_places();
    return placed_.size();
  }

  // Each of the platform's sockets that came past the limit of connections holds one.
  std::shared_ptr<void> extra_bulk_mark() const { return extra_bulk_; }
  size_t extra_bulk_sockets() const { return extra_bulk_.use_count() - 1; }

 private:
  class Counted;
  struct Placed {
    uint64_t token;
    std::weak_ptr<http::Place> place;
  };

  void forget_left_places();

  void add(uint64_t token, Socket& socket);
  void remove(uint64_t token, Socket& socket);

  Node& node_;
  absl::flat_hash_map<Socket*, Tokens> tokens_;
  // The oldest first.
  absl::flat_hash_map<uint64_t, absl::InlinedVector<Socket*, 2>> sockets_;
  // The oldest first.
  std::vector<Placed> placed_;
  // The tokens of the last places that were left without an eviction, the oldest first.
  boost::circular_buffer<uint64_t> left_{4 * kExtraPlaces};
  std::shared_ptr<bool> extra_bulk_ = std::make_shared<bool>();
  uint64_t& superseded_;
};

}  // namespace duelcast::api
