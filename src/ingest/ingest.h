// The ingest role: it takes hosts' RTMP, RTMPS and SRT, and feeds their battles. It also carries the hosts'
// call. docs/hosts.md and docs/call.md describe it.
#pragma once

#include <boost/asio/io_context.hpp>
#include <boost/asio/ip/address.hpp>

#include "contracts/protocol/tokens.h"
#include "runtime/net/tls.h"
#include "runtime/node/node.h"

namespace duelcast::ingest {

// A port that is 0 stays closed.
struct Ports {
  boost::asio::ip::address address;
  uint16_t rtmp = 0;
  uint16_t rtmps = 0;
  uint16_t srt = 0;
  uint16_t call = 0;
  // The IP address at which hosts reach that.
  std::string call_address{};
};

class Ingest {
 public:
  // `io` is the node's event loop. Without `tls`, the port of RTMPS stays closed. Throws if it cannot listen.
  Ingest(boost::asio::io_context& io, Node& node, const Ports& ports, Keys keys, TlsContext tls);
  ~Ingest();

  // Connections whose key has gone are disconnected.
  void configure(Keys keys, TlsContext tls, const std::string& call_address);

 private:
  class Parts;
  std::unique_ptr<Parts> parts_;
};

}  // namespace duelcast::ingest
