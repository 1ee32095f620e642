#pragma once

#include "runtime/net/link.h"

namespace duelcast::net {

// All of a node's links, and the port on which its peers reach it. The io_context must not run once it is
// gone.
class Links {
 public:
  // Throws if it cannot listen. Port 0 lets the system pick.
  Links(asio::io_context& io, Node& node, LinkConfig config);

  // Applies to later connections. Peers that are no longer listed lose theirs.
  void configure(LinkConfig config);
  Endpoint endpoint() const { return acceptor_.local_endpoint(); }

  void send(NodeId to, Bytes message);
  size_t queued(NodeId to) const;
  bool healthy(NodeId peer) const;
  // Writes what was sent since the last call.
  void flush();

 private:
  Link& link(NodeId peer);
  void check();
  void take_own_messages();
  void declare_gauges();
  asio::awaitable<void> accept();
  asio::awaitable<void> greet(StreamPtr stream);
  void check_address(const AsyncSocket& stream, NodeId peer) const;
  void log_refusal(const AsyncSocket& stream, std::string_view cause);

  LinkContext context_;
  asio::ip::tcp::acceptor acceptor_;
  absl::flat_hash_map<NodeId, Link*> by_peer_;
  // Grows while it is walked, as a link's events lead to sends on others.
  std::deque<Link> links_;
  std::vector<Link*> unflushed_;
  Timer check_timer_;
  Time check_due_;
  std::vector<Bytes> own_messages_;
  Timer own_timer_;
  size_t greetings_ = 0;
  uint64_t& refusals_;
  Time last_refusal_logged_;
};

}  // namespace duelcast::net
