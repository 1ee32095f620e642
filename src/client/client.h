// What viewers and hosts share: one connection, kept up over a list of edges. It does no I/O and reads no
// clock. The owner passes events in with the time, and after any call asks next_wake() when to call on_wake.
#pragma once

#include <memory>
#include <optional>
#include <vector>

#include "base/time.h"
#include "protocol/messages.h"

namespace duelcast::client {

// The owner's number for an edge's address.
using EdgeNumber = uint32_t;
// The best first, and never empty. Many clients may share one list.
using Edges = std::shared_ptr<const std::vector<EdgeNumber>>;

// One WebSocket at a time. No call below calls back into the client before it returns.
class Transport {
 public:
  virtual ~Transport() = default;
  // Starts to connect, with the owner's path and token. Client::on_open or Client::on_closed follows.
  virtual void connect(EdgeNumber edge) = 0;
  // One binary message, only after on_open.
  virtual void send(std::string_view message) = 0;
  // Abandons the connection or the attempt at once. No more of its events may come.
  virtual void disconnect() = 0;
};

class Client {
 public:
  // A cut edge never answers, so the first attempt gets little time. Later ones get more.
  static constexpr Duration kConnectDeadline = 400ms;
  // Added to the segment duration, it gives the silence after which an edge counts as lost.
  static constexpr Duration kSilenceMargin = 300ms;
  // A busy fleet is late everywhere, and clients that keep moving only add to its load. So a client that has
  // lately seen an edge late or silent waits longer, but not beyond this. Each wait for a dead edge puts a
  // viewer that much further behind, and the bar must stay fresh.
  static constexpr Duration kLongestLenientSilence = 1100ms;

  Client(const Client&) = delete;
  Client& operator=(const Client&) = delete;
  virtual ~Client() = default;

  // From the transport.
  void on_open(Time now);
  void on_message(Time now, std::string_view message);
  // Part of a message came, so the edge is not silent. Only a slow link needs this.
  void on_progress(Time now) { heard_ = now; }
  // The connection or the attempt is gone. Pass the code of an HTTP refusal: a lasting one stops the client.
  void on_closed(Time now, Code code = Code::unavailable);

  // kNever if nothing is due. Waking early or twice is harmless, so an owner may keep an earlier wake-up.
  Time next_wake() const;
  void on_wake(Time now);

  // For later connections. Once it is in use, the first edge has no priority.
  void set_edges(Edges edges) { edges_ = std::move(edges); }
  // While the client itself does not read, it blames no edge for silence.
  void set_stalled(Time now, bool stalled);
  // The owner itself did not run until then, so what the edge sent meanwhile may still be on its way in.
  void excuse_until(Time resumed) { resumed_ = resumed; }
  // Drops the connection, connects again at once and resumes, as after a change of network.
  void reconnect(Time now);

  bool connected() const { return state_ == State::open; }
  // The edge in use, or being tried.
  EdgeNumber edge() const { return edge_; }

 protected:
  // `seed` spreads the clients of a lost edge over the others.
  Client(Transport& transport, Edges edges, uint64_t seed);

  // Connects, unless it is connected or trying.
  void start(Time now);
  void stop();
  // Gives up on this edge, and tries another or stops if the error is a lasting one.
  void fail(Time now, const Error& error);
  // The edge has served a request, so the next failure starts with no delay.
  void succeed() {
    failures_ = 0;
    served_ = true;
  }
  // Starts the silence rule afresh.
  void expect_answer(Time now) { heard_ = now; }
  // A deadline for the edge, put off while this client does not read and until it has read what waited.
  Time excused(Time deadline) const;
  template <class Message>
  void send(const Message& message) {
    if (connected()) transport_.send(protocol::encode(message));
  }

  virtual void opened(Time now) = 0;
  // Any message but Goodbye. It may throw Refusal(malformed).
  virtual void received(Time now, uint8_t type, std::string_view message) = 0;
  // An open connection is gone, and another will be tried.
  virtual void lost(Time now, const Error& error) = 0;
  virtual bool goes_on_after(Code code) { return is_transient(code); }
  virtual void stopped(Time now, const Error& error) = 0;
  virtual void counted(Time /*now*/, size_t /*bytes*/) {}
  // How long the edge may be silent now, if it owes anything.
  virtual std::optional<Duration> patience() const = 0;
  virtual bool ends_silence(uint8_t /*type*/) const { return true; }
  virtual Time next_deadline() const = 0;
  virtual void run_deadlines(Time now) = 0;

 private:
  enum class State : uint8_t { idle, resting, connecting, open };

  void connect(Time now);
  void choose_another_edge();
  void hear(Time now);
  Time connection_deadline() const;
  uint64_t random();

  Transport& transport_;
  Edges edges_;
  uint64_t seed_;
  Time heard_;
  Time deadline_ = kNever;
  Time stall_ended_;
  Time resumed_;
  Duration leniency_{};
  // How long the connection took to open. Waiting that much longer costs less than a needless move.
  Duration handshake_{};
  EdgeNumber edge_ = 0;
  // The edge that failed before the last one.
  EdgeNumber avoided_ = 0;
  // The first that failed since one served.
  EdgeNumber left_ = 0;
  State state_ = State::idle;
  uint8_t failures_ = 0;
  bool stalled_ = false;
  bool served_ = false;
};

}  // namespace duelcast::client
