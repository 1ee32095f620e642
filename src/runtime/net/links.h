#pragma once

#include <map>
#include <set>

#include "runtime/net/handshake.h"
#include "runtime/node/link_set.h"

namespace duelcast::net {

struct LinkConfig {
  // Where each node listens. This node also dials from its own address.
  std::map<NodeId, Endpoint> endpoints;
  std::string secret;
  // Null for plain TCP.
  TlsContext tls;
  // The addresses in other regions, and what their links use if that is null.
  std::set<asio::ip::address> abroad{};
  TlsContext abroad_tls{};

  TlsContext tls_for(const asio::ip::address& peer) const {
    return !tls && abroad.contains(peer) ? abroad_tls : tls;
  }
};

// A node's links over sockets, and the port on which its peers reach it. The io_context must not run once it
// is gone.
class Links : public LinkSet {
 public:
  // Throws if it cannot listen. Port 0 lets the system pick.
  Links(asio::io_context& io, Node& node, LinkConfig config);

  // Applies to later connections. Peers that are no longer listed lose theirs.
  // Gives the earlier one.
  LinkConfig configure(LinkConfig config);
  Endpoint endpoint() const { return acceptor_.local_endpoint(); }

 private:
  bool listed(NodeId peer) const override { return config_.endpoints.contains(peer); }
  DialPtr dial(Link& link) override;
  asio::awaitable<void> accept();
  asio::awaitable<void> greet(StreamPtr stream);
  void check_address(const AsyncSocket& stream, NodeId peer) const;
  void log_refusal(const AsyncSocket& stream, std::string_view cause);

  asio::io_context& io_;
  LinkConfig config_;
  asio::ip::tcp::acceptor acceptor_;
  size_t greetings_ = 0;
  uint64_t& refusals_;
  Time last_refusal_logged_;
};

}  // namespace duelcast::net
