#pragma once

#include "runtime/node/link_ends.h"
#include "runtime/node/link_use.h"
#include "runtime/node/node.h"
#include "runtime/node/steady_delay.h"

namespace duelcast {

class LinkSet;

// This node's side of its link to one peer: sessions, health and dialling, as World describes them. It does
// no I/O, so the server and the simulator both run it.
class Link : public LinkEnd::Listener {
 public:
  // More than this in the queue ends the session.
  static constexpr size_t kMaxQueued = LinkEnd::kMaxMessage;
  static constexpr Duration kCheckPeriod = 50ms;
  // For connecting, and again for the handshake's three round trips.
  static Duration dial_life(Duration slowness) { return World::kLinkReset + 3 * slowness; }

  Link(LinkSet& links, NodeId peer);
  ~Link() override;

  // Only queues. True if the link has just come to need a `flush`.
  bool send(Bytes message);
  void flush();
  // Pings, judges, dials and closes. Returns when it wants the next call. `stalled` is time in which this
  // process did not run, which is not held against the peer.
  Time check(Time now, Duration stalled);
  // Takes a connection on which the peer has proved itself, unless another wins. `sessions_at_hello` is
  // `sessions()` as of its hello.
  bool admit(LinkEndPtr connection, uint64_t sessions_at_hello);
  // For the set, once a repeated dial has its turn.
  void dial(Time now);
  void end_session(const std::string& cause);
  bool take_loss();
  Duration queue_delay() const { return connection_ ? connection_->queue_delay() : 0us; }
  Duration steady_delay() const { return steady_.delay(); }
  size_t sent_packets() const { return sent_earlier_ + (connection_ ? connection_->sent_packets() : 0); }
  size_t lost_packets() const { return lost_earlier_ + (connection_ ? connection_->lost_packets() : 0); }
  size_t doubtful_resends() const { return connection_ ? connection_->doubtful_resends() : 0; }

  // The steps of a dial. Its answer brings no connection if the peer's own dial has won.
  void on_dial_connected(Dial& dial);
  static void on_dial_proving(Dial& dial) { dial.step = Dial::Step::proved; }
  void on_dial_answered(const Dial& dial, LinkEndPtr connection);
  void on_dial_failed(const Dial& dial, const std::string& cause);

  NodeId peer() const { return peer_; }
  bool healthy() const { return healthy_; }
  bool connected() const { return connection_ != nullptr; }
  bool listed() const;
  bool abroad() const { return node_.hearing().is_abroad(peer_); }
  size_t queued() const { return connection_ ? connection_->queued() : waiting_bytes_; }
  Time last_dial() const { return last_dial_; }
  uint64_t sessions() const { return sessions_; }

 private:
  void on_input(size_t bytes, bool mid_message) override;
  void on_message(const Bytes& message) override;
  void on_signal(LinkEnd::Signal kind) override;
  void on_broken(const std::string& cause) override { end_session(cause); }

  // Call it before anything that may put the link in use.
  void wake(Time now);
  void hear();
  Duration write_gap() const;
  void write_held();
  void signal(LinkEnd::Signal signal, Time now);
  bool seems_slow_alone(Time now) const;
  void send_probe(Time now);
  void time_way(Duration round_trip);
  // Whether the peer is on another machine.
  bool is_afar() const;
  // Whether the peer's cell has no majority within this node's reach.
  bool is_missed() const;
  // False if one is due, but has to wait for its turn.
  bool dial_if_due(Time now);
  void forget(const Dial& dial);
  void drop_dials(const std::function<bool(const DialPtr&)>& which);
  bool has_dial(Dial::Step at_least) const;
  void attach(LinkEndPtr connection);
  void set_healthy(bool healthy);
  void log_trouble(const std::string& cause);

  LinkSet& links_;
  Node& node_;
  NodeId peer_;
  LinkEndPtr connection_;
  std::vector<DialPtr> dials_;
  // Messages of a session that has no connection yet.
  std::vector<Bytes> waiting_;
  size_t waiting_bytes_ = 0;
  // Those that wait for `next_write_`, which are less than a packet together.
  std::vector<Bytes> held_;
  size_t held_bytes_ = 0;
  Time next_write_ = kLongAgo;
  Timer write_{node_, [this] { flush(); }};
  uint64_t sessions_ = 0;
  // Packets of ended sessions.
  size_t sent_earlier_ = 0;
  size_t lost_earlier_ = 0;
  // As of the last slow round trip.
  size_t lost_when_slow_ = 0;
  // `is_afar()` when the session began.
  bool afar_ = false;
  bool healthy_ = true;
  bool needs_flush_ = false;
  bool overflowed_ = false;
  // The last dial has led neither to a session nor to a refusal.
  bool dial_unanswered_ = false;
  LinkUse use_;
  Time last_heard_;
  Time last_sent_;
  Time last_dial_;
  // Since when the peer has taken each dial's connection and then closed it, as when its file lacks this
  // node.
  Time refused_since_ = kNever;
  Time probed_ = kLongAgo;
  bool awaits_echo_ = false;
  // As this link last measured it.
  Duration round_trip_{};
  SteadyDelay steady_;
  Time failed_at_;
  Time recovered_at_;
  // The last cause logged, so that a peer which stays down fills no log.
  std::string trouble_;
};

}  // namespace duelcast
