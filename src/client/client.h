// What viewers and hosts share: one connection, kept up over a list of edges. It does no I/O and reads no
// clock. The owner passes events in with the time, and after any call asks next_wake() when to call on_wake.
#pragma once

#include <boost/container/small_vector.hpp>
#include <memory>
#include <optional>
#include <vector>

#include "model/deadlines.h"
#include "protocol/messages.h"

namespace duelcast::client {

// The owner's number for an edge's address.
using EdgeNumber = uint32_t;
// The best first, and never empty. Many clients may share one list.
using Edges = std::shared_ptr<const std::vector<EdgeNumber>>;

// WebSockets, at most one to each edge. Several may be opening, but only one is ever open. No call below
// calls back into the client before it returns.
class Transport {
 public:
  virtual ~Transport() = default;
  // Starts to connect, with the owner's path and token. Client::on_open or Client::on_closed follows.
  virtual void connect(EdgeNumber edge) = 0;
  // One binary message, on the open connection.
  virtual void send(std::string_view message) = 0;
  // Abandons the connection or the attempt at once. No more of its events may come.
  virtual void disconnect(EdgeNumber edge) = 0;
  // Nothing if the address is of no use.
  virtual std::optional<EdgeNumber> edge_at(const std::string& url) = 0;
};

class Client {
 public:
  Client(const Client&) = delete;
  Client& operator=(const Client&) = delete;
  virtual ~Client() = default;

  // From the transport.
  void on_open(Time now, EdgeNumber edge);
  void on_message(Time now, std::string_view message);
  // The connection or the attempt is gone. Pass the code of an HTTP refusal: a lasting one stops the client.
  void on_closed(Time now, EdgeNumber edge, Code code = Code::unavailable);

  // kNever if nothing is due. Waking early or twice is harmless, so an owner may keep an earlier wake-up.
  Time next_wake() const;
  void on_wake(Time now);

  // For later connections. Once it is in use, the first edge has no priority.
  void set_edges(Edges edges) { edges_ = std::move(edges); }
  // While the client itself does not read, it blames no edge for silence.
  void set_stalled(Time now, bool stalled);
  // Drops the connection, connects again at once and resumes, as after a change of network.
  void reconnect(Time now);

  bool connected() const { return open_; }
  // The edge in use, or the last one tried.
  EdgeNumber edge() const { return edge_; }

 protected:
  // `seed` spreads the clients of a lost edge over the others.
  Client(Transport& transport, Edges edges, uint64_t seed);

  // Connects, unless it is connected or trying.
  void start(Time now);
  void stop();
  // Leaves the open connection, and tries another edge or stops if the error is a lasting one.
  void fail(Time now, const Error& error);
  // The edge has served a request, so earlier failures are forgotten.
  void succeed();
  const protocol::Terms& terms() const { return terms_; }
  // Starts the silence rule afresh.
  void expect_answer(Time now) { heard_ = now; }
  // A deadline for the edge, put off while this client does not read and until it has read what waited.
  Time excused(Time deadline) const;
  template <class Message>
  void send(const Message& message) {
    if (connected()) transport_.send(protocol::encode(message));
  }

  virtual void opened(Time now) = 0;
  // Any message but Goodbye and Terms. It may throw Refusal(malformed).
  virtual void received(Time now, uint8_t type, std::string_view message) = 0;
  // An open connection is gone, and another will be tried.
  virtual void lost(Time now, const Error& error) = 0;
  virtual bool goes_on_after(Code code) { return is_transient(code); }
  virtual void stopped(Time now, const Error& error) = 0;
  virtual void counted(Time /*now*/, size_t /*bytes*/) {}
  // How long the edge may be silent now, if it owes anything.
  virtual std::optional<Duration> patience() const { return terms_.silence_ms * 1ms; }
  virtual Time next_deadline() const = 0;
  virtual void run_deadlines(Time now) = 0;

 private:
  struct Attempt {
    EdgeNumber edge;
    Time began;
  };

  bool idle() const { return !open_ && next_attempt_ == kNever; }
  void add_attempt(Time now);
  void connect(Time now, EdgeNumber edge);
  std::optional<EdgeNumber> next_edge();
  bool trying(EdgeNumber edge) const;
  void drop_attempts(Time begun_by);
  bool take_attempt(EdgeNumber edge);
  bool rest_or_stop(Time now, const Error& error);
  void prefer(const std::vector<std::string>& urls);
  Time connection_deadline() const;
  uint64_t random();

  Transport& transport_;
  Edges edges_;
  // The edges that are left to try in this round, the next one last.
  std::vector<EdgeNumber> round_;
  // The oldest first.
  boost::container::small_vector<Attempt, 1> attempts_;
  uint64_t seed_;
  Time heard_;
  Time next_attempt_ = kNever;
  Time stall_ended_;
  // The longest wait after the last failure, or zero if an edge has served since.
  Duration rest_{};
  protocol::Terms terms_;
  EdgeNumber edge_ = 0;
  bool open_ = false;
  bool stalled_ = false;
};

}  // namespace duelcast::client
