// A client's network: ordered, delayed connections to the sessions of simulated edges.
#pragma once

#include "client/client.h"
#include "sim/machines.h"
#include "support/sim_tcp.h"

namespace duelcast::test {

class Line;

// One connection, from the client's first packet until both ends have let go.
class Pipe final : public Socket, public std::enable_shared_from_this<Pipe> {
 public:
  // Towards the edge, a ping is its pong.
  enum class Signal : uint8_t { open, message, close, ping };

  Pipe(Line& line, client::Slot slot, client::EdgeNumber edge);

  void to_edge(Signal signal, std::string_view message = {});
  void lose_client() { client_gone_ = true; }
  void lose_address() { address_gone_ = true; }
  void lose_edge();
  void reset_at_edge(Ending ending);

  void send(std::string_view frames, const SharedFrame* shared) override;
  size_t unsent() override;
  Flight flight() override;
  Ending ending() const override { return ending_; }
  void close() override;

 private:
  struct Packet {
    // kNever while the network holds it up.
    Time due;
    Signal signal;
    std::string message;
    // It has reached a client that does not read, so the path no longer matters.
    bool buffered = false;
  };
  struct Queue : std::deque<Packet> {
    // So many, from the front, have a time when they are due.
    size_t passed = 0;
  };

  void push(Queue& queue, Signal signal, std::string_view message);
  void pump_in(Queue& queue, Duration delay);
  void pump(Queue& queue);
  void fill_receive_buffer();
  bool path_down() const;
  // One way, to an edge of another region.
  Duration crossing() const;
  // Call it whenever `unsent` may have changed.
  void count_wait();
  void reach_edge(Packet packet);
  void handle_at_edge(const Packet& packet);
  void end_session();

  Line& line_;
  Machines& machines_;
  client::Slot slot_;
  NodeId edge_;
  SimTcp tcp_;
  std::unique_ptr<Session> session_;
  Queue up_;
  Queue down_;
  // The bytes at the front of `down_` that lie unread in the receive buffer.
  size_t acknowledged_ = 0;
  Time sent_until_;
  Time reached_edge_;
  Time waiting_since_ = kNever;
  Duration waited_{};
  Duration least_latency_ = 1h;
  uint32_t resends_ = 0;
  Ending ending_ = Ending::broken;
  bool client_gone_ = false;
  bool address_gone_ = false;
  bool edge_closed_ = false;
  bool edge_lost_ = false;
};

class Line final : public client::Transport, private client::Scout {
 public:
  using Open = std::function<std::unique_ptr<Session>(Edge&, Socket&)>;

  // Edge number `n` is the node "edgeN". The client is not touched before the first connect.
  Line(Machines& machines, client::Client& client, Open open);

  void connect(client::Slot slot, client::EdgeNumber edge) override;
  void send(client::Slot slot, std::string_view message) override;
  void disconnect(client::Slot slot) override;
  std::optional<client::EdgeNumber> edge_at(const std::string& url) override;
  client::Edges edges_at(const std::vector<std::string>& urls);

  // Schedules the client's next wake-up. Call it after each direct call to the client.
  void arm();
  // Nothing passes on its present connections ever again, not even their close.
  void lose_address() {
    for (const auto& [slot, pipe] : pipes_) pipe->lose_address();
  }
  // Its edges see its connections break, and the client does not.
  void reset_at_edges(Socket::Ending ending = Socket::Ending::broken) {
    for (const auto& [slot, pipe] : pipes_) pipe->reset_at_edge(ending);
  }

  // Nothing passes either way, and nothing is closed.
  bool offline = false;
  // Arrivals wait in the receive buffer.
  bool stalled = false;
  // A proxy acknowledges the edge's bytes at once.
  bool proxied = false;
  // A gateway answers the edge's pings itself.
  bool gateway = false;
  // If not, its Join has no visit, as in 0.9.0.
  bool shows_visit = true;
  // If not, it knows no passes, as in 0.10.0.
  bool shows_pass = true;
  // If not, the edge sees a viewer that sends no reports.
  bool reports = true;
  // If not, its Leave is not sent.
  bool says_leave = true;
  // A link that it shares with other clients.
  SimNetwork::Machine* access = nullptr;
  // Where the client lives.
  size_t region = 0;
  // One way. Each packet takes up to a quarter longer.
  Duration latency = 5ms;
  // Towards the client. 0 is no limit.
  uint32_t bits_per_s = 0;
  // Hears how many bytes an edge writes, as it writes them, to a connection that the client still has.
  std::function<void(size_t)> on_written;

 private:
  friend class Pipe;

  void look(Time now) override;
  void deliver(client::Slot slot, Pipe::Signal signal, std::string_view message);

  Machines& machines_;
  client::Client& client_;
  Open open_;
  std::map<client::Slot, std::shared_ptr<Pipe>> pipes_;
  Time armed_ = kNever;
};

}  // namespace duelcast::test
