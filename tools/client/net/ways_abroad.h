#pragma once

#include "client/net/web_socket.h"

namespace duelcast::client {

// The edges of other regions to which a client can move. It probes them with connections like the client's
// own.
class WaysAbroad final : private Scout {
 public:
  WaysAbroad(WebSocket& socket, Client& client);
  WaysAbroad(const WaysAbroad&) = delete;
  WaysAbroad& operator=(const WaysAbroad&) = delete;
  ~WaysAbroad() override;

  // The best first, or null.
  void set(Edges edges) { edges_ = std::move(edges); }

 private:
  class Probe;

  void look(Time now) override;

  WebSocket& socket_;
  Client& client_;
  Edges edges_;
  std::unique_ptr<Probe> probe_;
};

}  // namespace duelcast::client
