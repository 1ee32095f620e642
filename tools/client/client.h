// What viewers and hosts share: the table of states and events in docs/protocol.md. It keeps a connection up
// over a list of edges, and races it with a second one when it falls silent. It does no I/O and reads no
// clock. The owner passes events in with the time, and after any call asks next_wake() when to call on_wake.
#pragma once

#include <array>

#include "client/rota.h"
#include "contracts/model/deadlines.h"
#include "contracts/protocol/messages.h"

namespace duelcast::client {

// Names one of a client's WebSockets.
using Slot = uint8_t;
inline constexpr Slot kSlots = 2;

// Both sockets may be open at once, even to one edge. No call below calls back into the client before it
// returns.
class Transport {
 public:
  virtual ~Transport() = default;
  // Starts to connect, with the owner's path and token. Client::on_open or Client::on_closed follows.
  virtual void connect(Slot slot, EdgeNumber edge) = 0;
  // One binary message, on an open socket.
  virtual void send(Slot slot, std::string_view message) = 0;
  // Abandons the connection or the attempt at once, and frees the slot. No more of its events may come.
  virtual void disconnect(Slot slot) = 0;
  // Nothing if the address is of no use.
  virtual std::optional<EdgeNumber> edge_at(const std::string& url) = 0;
  // Whether a second connection that has won must be made anew, as the client will be carried elsewhere
  // first.
  virtual bool carries_to(EdgeNumber /*edge*/) const { return false; }
};

// Looks for an edge of another region that is up, and tells Client::on_way_abroad.
class Scout {
 public:
  virtual ~Scout() = default;
  // It is called at each turn for as long as one is needed.
  virtual void look(Time now) = 0;
};

class Client {
 public:
  Client(const Client&) = delete;
  Client& operator=(const Client&) = delete;
  virtual ~Client() = default;

  // From the transport.
  void on_open(Time now, Slot slot);
  void on_message(Time now, Slot slot, std::string_view message);
  // The connection or the attempt is gone. Pass the code of an HTTP refusal: a lasting one stops the client.
  void on_closed(Time now, Slot slot, Code code = Code::unavailable);

  // kNever if nothing is due. Waking early or twice is harmless, so an owner may keep an earlier wake-up.
  Time next_wake() const;
  void on_wake(Time now);

  // For later connections. Once it is in use, the first edge has no priority.
  const Edges& edges() const { return rota_.edges(); }
  void set_edges(Edges edges) { rota_.set_edges(std::move(edges)); }
  void set_scout(Scout* scout) { scout_ = scout; }
  bool needs_way_abroad() const {
    return state_ != State::idle && (!connected() || racing()) && rota_.needs_way_abroad();
  }
  void on_way_abroad(EdgeNumber edge) { rota_.found_way_abroad(edge); }
  // While the client itself does not read, it blames no edge for silence.
  void set_stalled(Time now, bool stalled);
  // Drops the connection, connects again at once and resumes, as after a change of network.
  void reconnect(Time now);

  // It has an open connection, which may be silent.
  bool connected() const { return first().open(); }
  // That connection is silent, and another races it.
  bool racing() const { return state_ == State::racing && patience(); }
  // The edge in use, or the last one tried.
  EdgeNumber edge() const { return edge_; }
  const protocol::Terms& terms() const { return terms_; }

  // See Luggage. It must not be connected. Its attempts begin again where it is unpacked.
  void carry(auto& luggage) {
    luggage(rota_, sockets_, heard_, patient_until_, second_kept_until_, stall_ended_, terms_, edge_,
            first_slot_, state_, stalled_);
    for (Slot slot = 0; slot < kSlots && luggage.unpacks(); ++slot) {
      if (sockets_[slot].step == Step::opening) transport_.connect(slot, sockets_[slot].edge);
    }
  }

 protected:
  Client(Transport& transport, Edges edges, uint64_t seed);

  // Connects, unless it is connected or trying.
  void start(Time now);
  void stop();
  // Leaves the open connection, and tries another edge or stops if the error is a lasting one.
  void fail(Time now, const Error& error);
  // The edge has no room, and has said that it will call. Meanwhile other edges are tried beside it: each
  // once if it should `ask_around`, and otherwise only one that was named.
  void wait_in_line(Time now, bool ask_around);
  // The next such wait tries one further edge.
  void ask_one_more() { rota_.allow_attempt(); }
  Duration jittered(Duration longest) { return rota_.jittered(longest); }
  // Starts the race, as a silence does.
  void suspect(Time now);
  // An edge has served a request, so earlier failures are forgotten.
  void succeed();
  // Starts the silence rule afresh.
  void expect_answer(Time now) { heard_ = now; }
  // A deadline for the edge, put off while this client does not read and until it has read what waited.
  Time excused(Time deadline) const;
  bool stalled_since(Time since) const { return stall_ended_ > since; }

  // On the first connection, if it is open.
  void send_bytes(std::string_view message);
  template <class Message>
  void send(const Message& message) {
    send_bytes(protocol::encode(message));
  }
  void send_on_second(std::string_view message) { send_on(second_slot(), message); }
  void send_on_both(std::string_view message);
  // Some edge has had no attempt since the last success.
  bool in_first_round() const { return rota_.in_first_round(); }
  // The least that a connection has taken to open.
  Duration handshake() const { return rota_.handshake(); }
  bool second_open() const { return second().open(); }
  // Puts off the closing of a second connection that is not wanted just now.
  void keep_second(Time now);
  // Opens, replaces or closes the second connection, as is now due.
  void tend_second(Time now);

  // On each connection that becomes the first.
  virtual void opened(Time now) = 0;
  // Any message but Goodbye and Terms. It may throw Refusal(malformed).
  virtual void received(Time now, uint8_t type, std::string_view message) = 0;
  // An open connection is gone, and another will be used.
  virtual void lost(Time now, const Error& error) = 0;
  virtual bool goes_on_after(Code code) { return is_transient(code); }
  virtual void stopped(Time now, const Error& error) = 0;
  virtual void counted(Time /*now*/, size_t /*bytes*/, bool /*on_first*/) {}
  // How long the edge may be silent now, if it owes anything.
  virtual std::optional<Duration> patience() const { return terms_.silence_ms * 1ms; }
  // Whether it has something to send that cannot wait out a back-off.
  virtual bool in_a_hurry() const { return true; }
  // Whether nothing promises it a prompt return at that time, so that it may back off for seconds.
  virtual bool can_wait(Time /*when*/) const { return false; }
  // See wait_in_line.
  virtual bool in_line() const { return false; }
  virtual bool has_votes() const { return false; }
  // The race begins.
  virtual void suspected(Time /*now*/) {}
  // Whether it needs a second connection, or another one, although the first is not silent.
  virtual bool wants_second() const { return false; }
  virtual void second_opened(Time /*now*/) {}
  // Any message but Goodbye. It may throw Refusal(malformed).
  virtual void second_received(Time /*now*/, uint8_t /*type*/, std::string_view /*message*/) {}
  virtual Time next_deadline() const = 0;
  virtual void run_deadlines(Time now) = 0;

 private:
  static constexpr uint8_t kDeafBeats = 2;

  enum class State : uint8_t { idle, connecting, connected, racing };
  struct Socket {
    // One that has won a race is not used until the loss of the other has been told.
    enum class Step : uint8_t { free, opening, won, open };
    bool open() const { return step == Step::open; }

    Time began;
    EdgeNumber edge = 0;
    // These wrap. An edge that sends no Receipt is judged by its silence alone.
    uint16_t sent = 0;
    uint16_t sent_before_race = 0;
    std::optional<uint16_t> receipted;
    // Segments and Holds since the last Receipt that have left a message unreceipted.
    uint8_t unheeding_beats = 0;
    Step step = Step::free;
  };
  using Step = Socket::Step;

  Slot second_slot() const { return 1 - first_slot_; }
  const Socket& first() const { return sockets_[first_slot_]; }
  const Socket& second() const { return sockets_[second_slot()]; }
  // The edge speaks, but does not hear. TCP backs off in each direction by itself.
  bool deaf() const { return first().unheeding_beats == kDeafBeats; }

  void connect(Time now, EdgeNumber edge);
  void try_another(Time now);
  void adopt(Time now, Slot slot);
  void change_over(Time now, const Error& why);
  void take(Time now, Slot slot, std::string_view message);
  void take_word(Time now, uint8_t type, wire::Reader fields);
  void start_race(Time now);
  void lose(Time now, Slot slot, const Error& error);
  void drop(Slot slot);
  void send_on(Slot slot, std::string_view message);
  Time silence_deadline() const;
  // It has no connection that serves it, or needs a second.
  bool dials() const { return !connected() || racing() || wants_second() || in_line(); }
  Rota::Pace pace() const;
  Time turn_ends() const;
  Time second_deadline() const;

  Transport& transport_;
  Scout* scout_ = nullptr;
  Rota rota_;
  // The first is the connection in use, or else the older attempt.
  std::array<Socket, kSlots> sockets_;
  Time heard_;
  Time patient_until_;
  Time second_kept_until_;
  Time stall_ended_;
  protocol::Terms terms_;
  EdgeNumber edge_ = 0;
  Slot first_slot_ = 0;
  State state_ = State::idle;
  bool stalled_ = false;
};

}  // namespace duelcast::client
