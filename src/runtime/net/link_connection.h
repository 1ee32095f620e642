#pragma once

#include <deque>

#include "base/bytes.h"
#include "runtime/net/async_socket.h"

namespace duelcast::net {

// One session's connection after its handshake. A frame is a 32-bit length and a message, or a Signal alone.
class LinkConnection : public std::enable_shared_from_this<LinkConnection> {
 public:
  enum class Signal : uint32_t { ping = 0xffff'ffff, pong = 0xffff'fffe };

  // Never called after `close`, nor from within `start` or a `push`.
  class Listener {
   public:
    virtual ~Listener() = default;
    // Bytes have arrived. `mid_message` if they belong to a message that began earlier.
    virtual void on_input(size_t bytes, bool mid_message) = 0;
    virtual void on_message(const Bytes& message) = 0;
    virtual void on_ping() = 0;
    virtual void on_broken(const std::string& cause) = 0;
  };

  static constexpr size_t kMaxMessage = size_t{128} << 20U;

  // `greeting` goes out ahead of the frames.
  LinkConnection(StreamPtr stream, Listener& listener, std::string greeting);

  void start() { read(); }
  void close() { stream_->close(); }

  // These only queue.
  void push(Bytes message);
  void push(Signal signal) { push_header(static_cast<uint32_t>(signal)); }
  // Writes what is queued, in as few system calls as the socket allows.
  void flush();
  size_t queued() const { return queued_; }
  // Whether bytes wait in the socket that this process has not got round to.
  bool has_input() const;

 private:
  void push_header(uint32_t header);
  void seal_tail();
  bool encrypt();
  void written(size_t bytes);
  void read();
  void received(size_t bytes);
  void split_frames();
  void deliver_if_whole();

  StreamPtr stream_;
  Listener& listener_;

  // Headers and small messages are gathered in `tail_`. Large messages are sent from where they lie.
  std::deque<Bytes> pieces_;
  std::string tail_;
  size_t queued_;
  // With TLS, the first piece may be records that the socket had no room for.
  bool first_encrypted_ = false;
  bool writing_ = false;

  // Each message gets a buffer of its own size, so keeping one pins no other.
  std::unique_ptr<char[]> input_;
  size_t input_size_ = 0;
  std::shared_ptr<char[]> message_;
  size_t message_size_ = 0;
  size_t message_filled_ = 0;
};

}  // namespace duelcast::net
