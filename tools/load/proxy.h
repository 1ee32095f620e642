#pragma once

#include <boost/asio/io_context.hpp>
#include <boost/asio/ip/tcp.hpp>
#include <map>
#include <optional>
#include <thread>

namespace duelcast::load {

// Ends viewers' TCP connections and opens its own to the edges, with the kernel's default buffers and
// congestion control. It passes the bytes on unchanged, on a thread of its own. Call it from one thread.
class Proxy {
 public:
  using Endpoint = boost::asio::ip::tcp::endpoint;

  Proxy();
  ~Proxy();

  // The port that leads to this edge, at the same address.
  uint16_t port_for(const Endpoint& edge);
  // The port of the edge that this leads to, if it is the proxy's.
  std::optional<uint16_t> port_behind(const Endpoint& own) const;

 private:
  std::map<Endpoint, uint16_t> own_ports_;
  std::map<Endpoint, uint16_t> edge_ports_;
  boost::asio::io_context io_;
  std::jthread thread_;
};

}  // namespace duelcast::load
