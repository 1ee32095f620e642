#pragma once

#include <deque>

#include "base/bytes.h"
#include "runtime/http/channel.h"
#include "runtime/http/poller.h"

namespace duelcast::http {

// What HTTP and WebSocket connections share: writing at once, a queue only while the socket is full, and a
// close that loses nothing. No protected method destroys the connection, and only `read` calls a virtual one.
class Connection : public Pollable {
 public:
  // With this many writes queued, reading stops until all have left.
  static constexpr size_t kPauseWrites = 32;
  // Past either of these, the client is dropped.
  static constexpr size_t kMaxWrites = 16 * 1024;
  static constexpr size_t kMaxBacklogBytes = 16 * 1024 * 1024;

  Connection(Poller& poller, Channel channel);
  ~Connection() override;

  int descriptor() const { return channel_.descriptor(); }

 protected:
  virtual void on_readable() { read(); }
  virtual void on_bytes(std::span<char> bytes) = 0;
  // The client sends no more.
  virtual void on_end() { drop(); }
  // Comes after the queue has emptied, after the connection stops being open, and after Poller::revisit.
  virtual void on_progress() = 0;
  void on_deadline() override { drop(); }

  // Calls on_bytes or on_end.
  void read();
  // If the socket is full, `head` is copied and `body` is shared.
  void write(std::string_view head, const Bytes& body = {});
  // `file` holds the same bytes as `body`. Only while plain() and not blocked().
  void write_file(int file, const Bytes& body);
  void pause_reading(bool paused);
  // Closes after what was written.
  void finish();
  // The client gets the last bytes and the end at once. So it never closes first, which would hold its port
  // for a minute, and a proxy has few.
  void write_and_finish(std::string_view head, const Bytes& body);
  void drop();
  // Gives the channel away, and ends this object.
  Channel release();

  bool open() const { return state_ == State::open; }
  // It has finished, and the kernel has all that was written.
  bool lingering() const { return state_ == State::lingering; }
  bool client_stays() const { return open() && !channel_.hung_up(); }
  bool plain() const { return channel_.plain(); }
  bool handshaking() const { return open() && channel_.handshaking(); }
  bool blocked() const { return backlog_ != nullptr; }
  // What this process keeps because the socket is full.
  size_t queued() const { return backlog_ ? backlog_->bytes + channel_.held() : 0; }
  size_t unacknowledged() const { return (backlog_ ? backlog_->bytes : 0) + channel_.unacknowledged(); }
  Flight flight() const;
  void limit_speed(uint64_t most) const { channel_.limit_speed(most); }
  bool probe_speed() const { return channel_.probe_speed(); }
  uint8_t address_hash() const { return channel_.address_hash(); }

  Poller& poller_;

 private:
  // Lingering drops what the client still sends. Closing with unread bytes would reset the connection, and
  // the client could lose our last words.
  enum class State : uint8_t { open, flushing, lingering, gone };
  struct Backlog {
    std::deque<Bytes> pieces;
    size_t bytes = 0;
    bool pauses_reading = false;
  };

  void on_ready(uint32_t events) final;
  bool on_revisit() final;
  bool reading() const;
  void flush();
  void block();
  void queue_rest(ssize_t written, std::string_view head, const Bytes& body);
  void queue(Bytes piece);
  void linger();
  void update_watch();

  Channel channel_;
  std::unique_ptr<Backlog> backlog_;
  State state_ = State::open;
  bool paused_ = false;
};

}  // namespace duelcast::http
