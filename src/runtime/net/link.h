#pragma once

#include <map>

#include "runtime/net/handshake.h"
#include "runtime/net/link_connection.h"
#include "runtime/node/link_use.h"
#include "runtime/node/node.h"

namespace duelcast::net {

struct LinkConfig {
  // Where each node listens. This node also dials from its own address.
  std::map<NodeId, Endpoint> endpoints;
  std::string secret;
  // Null for plain TCP.
  TlsContext tls;
};

// What all the links of a node share.
struct LinkContext {
  asio::io_context& io;
  Node& node;
  LinkConfig config;
  uint64_t& sent_bytes;
  uint64_t& received_bytes;
  uint64_t& resets;
  uint64_t& pings;
  // Asks for `Link::check` to be called from now on.
  std::function<void()> watch;
};

// This node's side of its link to one peer: sessions, health and dialling, as World describes them.
class Link : private LinkConnection::Listener {
 public:
  // More than this in the queue ends the session.
  static constexpr size_t kMaxQueued = LinkConnection::kMaxMessage;
  static constexpr Duration kCheckPeriod = 50ms;

  Link(LinkContext& context, NodeId peer);
  ~Link() override;

  // Only queues. True if the link has just come to need a `flush`.
  bool send(Bytes message);
  void flush();
  // Pings, judges, dials and closes. Returns when it wants the next call. `stalled` is time in which this
  // process did not run, which is not held against the peer.
  Time check(Time now, Duration stalled);
  // Takes a connection on which the peer has proved itself, unless another wins. `sessions_at_hello` is
  // `sessions()` as of its hello.
  bool admit(StreamPtr stream, uint64_t sessions_at_hello);
  void end_session(const std::string& cause);

  NodeId peer() const { return peer_; }
  bool healthy() const { return healthy_; }
  bool connected() const { return connection_ != nullptr; }
  bool listed() const { return context_.config.endpoints.contains(peer_); }
  size_t queued() const { return connection_ ? connection_->queued() : waiting_bytes_; }
  uint64_t sessions() const { return sessions_; }

 private:
  struct Dial {
    enum class Step : uint8_t { connecting, greeting, proved };
    StreamPtr stream;
    Time started;
    Step step = Step::connecting;
  };
  using DialPtr = std::shared_ptr<Dial>;

  void on_input(size_t bytes, bool mid_message) override;
  void on_message(const Bytes& message) override;
  void on_ping() override;
  void on_broken(const std::string& cause) override { end_session(cause); }

  // Call it before anything that may put the link in use.
  void wake(Time now);
  void hear();
  void signal(LinkConnection::Signal signal, Time now);
  void dial_if_due(Time now);
  asio::awaitable<void> run_dial(DialPtr dial, Endpoint to);
  asio::awaitable<bool> shake_hands(DialPtr dial, Endpoint to);
  void dial_failed(const DialPtr& dial, const std::string& cause);
  void drop_dials(const std::function<bool(const DialPtr&)>& which);
  bool has_dial(Dial::Step at_least) const;
  void attach(StreamPtr stream, std::string greeting);
  void set_healthy(bool healthy);
  void log_trouble(const std::string& cause);

  LinkContext& context_;
  NodeId peer_;
  std::shared_ptr<LinkConnection> connection_;
  std::vector<DialPtr> dials_;
  // Messages of a session that has no connection yet.
  std::vector<Bytes> waiting_;
  size_t waiting_bytes_ = 0;
  uint64_t sessions_ = 0;
  bool healthy_ = true;
  bool needs_flush_ = false;
  bool overflowed_ = false;
  LinkUse use_;
  Time last_heard_;
  Time last_sent_;
  Time last_dial_;
  Time failed_at_;
  // The last cause logged, so that a peer which stays down fills no log.
  std::string trouble_;
};

}  // namespace duelcast::net
