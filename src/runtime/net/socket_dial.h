#pragma once

#include "runtime/net/link_connection.h"
#include "runtime/node/link.h"

namespace duelcast::net {

// Connects to a peer and shakes hands, as the dialler.
class SocketDial : public Dial {
 public:
  struct Route {
    NodeId self;
    asio::ip::address from;
    Endpoint to;
    std::string secret;
  };

  static DialPtr start(Link& link, StreamPtr stream, Route route);

  explicit SocketDial(StreamPtr stream) : stream_(std::move(stream)) {}
  void close() override;

 private:
  static asio::awaitable<void> run(std::shared_ptr<SocketDial> dial, Link& link, Route route);
  asio::awaitable<bool> shake_hands(Link& link, Route route);

  StreamPtr stream_;
  bool closed_ = false;
};

}  // namespace duelcast::net
