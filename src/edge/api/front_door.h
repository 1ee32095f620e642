#pragma once

#include "contracts/protocol/tokens.h"
#include "edge/edge.h"
#include "runtime/http/http_server.h"

namespace duelcast {

struct FrontDoorOptions {
  // The listen address, TLS files and limits.
  HttpOptions http;
  Keys keys;
};

// An edge's public port: the HTTP calls, the WebSockets, HLS and the web player. Destroy it before the edge.
class FrontDoor {
 public:
  // Throws std::runtime_error, with the cause, if it cannot listen or read the TLS files.
  FrontDoor(boost::asio::io_context& io, Node& node, Edge& edge, FrontDoorOptions options);
  ~FrontDoor();

  boost::asio::ip::tcp::endpoint endpoint() const;
  // See Keyring for the sockets that are open.
  void set_keys(Keys keys);
  // For new connections. If it throws, the old certificate stays.
  void set_tls(const Certificate& certificate);

 private:
  struct Parts;
  std::unique_ptr<Parts> parts_;
};

}  // namespace duelcast
