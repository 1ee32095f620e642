#pragma once

#include <boost/asio/ip/tcp.hpp>
#include <boost/asio/ip/udp.hpp>
#include <list>

#include "ingest/webrtc/sandboxed_line.h"

namespace duelcast::webrtc {

// The one port, UDP and TCP, that all of a node's WebRTC callers dial. The node parses nothing that comes
// there. It only looks for the random name of a line in an address's first bytes, and then hands that line's
// child a socket that is connected to the address. The kernel gives the child all further packets from there.
class Port {
 public:
  // Callers are sent to `public_address`. Throws if it cannot listen.
  Port(boost::asio::io_context& io, Node& node, const boost::asio::ip::udp::endpoint& endpoint,
       std::string public_address);

  // For later lines.
  void set_public_address(std::string address) { public_address_ = std::move(address); }
  // Throws Refusal. A line must not outlive the port.
  std::unique_ptr<call::Line> open(Purpose purpose, const std::string& offer, call::Line::Listener& listener);

 private:
  // A TCP connection that has yet to name its line.
  struct Stranger {
    boost::asio::ip::tcp::socket socket;
    std::string bytes{};
  };

  SandboxedLine* line_named_in(std::string_view bytes) const;
  void receive();
  void take_first_packet();
  void accept();
  void greet(const std::shared_ptr<Stranger>& stranger);

  boost::asio::io_context& io_;
  Node& node_;
  const boost::asio::ip::udp::endpoint endpoint_;
  std::string public_address_;
  boost::asio::ip::tcp::acceptor tcp_;
  boost::asio::ip::udp::socket udp_;
  // The oldest first.
  std::list<std::shared_ptr<Stranger>> strangers_;
  Timer accept_again_{node_, [this] { accept(); }};
  // By their names.
  std::map<std::string, std::weak_ptr<SandboxedLine>, std::less<>> lines_;
};

}  // namespace duelcast::webrtc
