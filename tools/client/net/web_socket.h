#pragma once

#include "base/prefetch.h"
#include "client/net/network.h"
#include "client/net/polled_socket.h"
#include "client/net/upgrade.h"

namespace duelcast::client {

// A client's transport, which also wakes it at its deadlines:
//
//   WebSocket socket(network, "/v1/watch", token);
//   Viewer viewer(socket, edges, seed, listener);
//   socket.drive(viewer);
//
// Do not destroy it from inside one of its own client's events. With TLS, ignore SIGPIPE.
class WebSocket final : public Transport {
 public:
  static constexpr size_t kMaxMessageBytes = 64 << 20;
  // A connection with more than this waiting to be sent counts as lost.
  static constexpr size_t kMaxUnsentBytes = 64 << 20;

  // `path` must last.
  WebSocket(Network& network, std::string_view path, std::string token);
  ~WebSocket() override;

  // One of thousands like it names its `owner`, and lies at the start of that.
  void drive(Client& client, const Prefetching* owner = nullptr) {
    client_ = &client;
    owner_ = owner;
  }
  // Call it after a call on the client that may have moved a deadline without sending anything.
  void review_deadline() { review_.set_by(Time()); }
  // Starts to load what a call on the client will need. Each step, from 0 to 2, reads what the last has
  // loaded.
  void load_ahead(int step) const;

  void connect(Slot slot, EdgeNumber edge) override;
  void send(Slot slot, std::string_view message) override;
  void disconnect(Slot slot) override;
  std::optional<EdgeNumber> edge_at(const std::string& url) override;
  const std::string& token() const { return token_; }
  // For later connections.
  void set_token(std::string token) { token_ = std::move(token); }
  // Bytes that the kernel has not taken yet.
  size_t unsent() const;

  // Another with its path, token and source address.
  std::unique_ptr<WebSocket> sibling() const {
    auto other = std::make_unique<WebSocket>(network_, path_, token_);
    other->source_ = source_;
    return other;
  }

  // Later connections go by the network's carrier, where that takes them.
  void use_carrier() { carried_ = true; }

  // The rest imitates bad links.

  // For later connections. With the default, the kernel would hide minutes of a thin stream from the edge.
  void set_receive_buffer(uint32_t bytes) { receive_buffer_ = bytes; }
  // For later connections: the IPv4 address that they come from.
  void set_source(uint32_t address) { source_ = address; }
  // While the client is given a message: its connection, and where it ends among the bytes of that.
  uint16_t local_port() const { return links_[being_read_]->stream.local_port(); }
  uint64_t message_end() const { return links_[being_read_]->stream.bytes_read() - after_message_; }
  // 0 is no limit.
  void limit_reading(uint32_t bytes_per_s);
  void set_reading(bool reading);
  // While silent, the connection stays open, nothing is read or sent, and the client is not woken.
  void set_silent(bool silent);

 private:
  friend class Network;

  // An attempt, or the connection once it has no upgrade.
  struct Link {
    Link(Network& network, EdgeNumber to, const PolledSocket::Tuning& tuning)
        : stream(network.address(to), network.tls(), tuning), edge(to), turn(network.address(to).turn) {}
    Link(std::unique_ptr<Passage> passage, EdgeNumber to) : stream(std::move(passage)), edge(to), turn(0) {}
    void flush();

    PolledSocket stream;
    FrameReader reader{FrameReader::From::server};
    std::unique_ptr<Upgrade> upgrade;
    std::string unsent;
    EdgeNumber edge;
    uint32_t turn;
    uint32_t watched = 0;
    bool broken = false;
    // The other side has closed it, perhaps behind bytes that are still to be read.
    bool hung_up = false;
    Time dialled = steady_now();
  };

  void on_ready(const epoll_event& event);
  void on_carried(Slot slot, Duration waited);
  void serve(Slot slot);
  void on_alarm(Time now);
  void trickle(Time now);
  void read(Slot slot, size_t most);
  void take(Slot slot, std::span<char> input, uint32_t generation);
  void send_frame(Slot slot, Opcode opcode, std::string_view payload);
  void lose(Slot slot, Code code = Code::unavailable);
  void settle();
  bool open(Slot slot) const { return links_[slot] && !links_[slot]->upgrade; }
  bool trickles() const { return read_limit_ != 0 && (open(0) || open(1)) && reading_ && !silent_; }

  Network& network_;
  Client* client_ = nullptr;
  const Prefetching* owner_ = nullptr;
  std::string_view path_;
  std::string token_;
  std::array<std::unique_ptr<Link>, kSlots> links_;
  PolledSocket::Ticket ticket_;
  Alarm alarm_;
  // Most reviews leave the deadline where it is, among thousands of others.
  Alarm review_;
  Time next_trickle_;
  // Counts each slot's links that are gone, to tell whether a callback has ended this one.
  std::array<uint32_t, kSlots> generations_{};
  uint32_t receive_buffer_ = 0;
  uint32_t source_ = 0;
  // Bytes of the last read that follow the message being given.
  uint32_t after_message_ = 0;
  uint32_t read_limit_ = 0;
  Slot being_read_ = 0;
  bool reading_ = true;
  bool silent_ = false;
  bool carried_ = false;
};

}  // namespace duelcast::client
