#pragma once

#include <openssl/types.h>

#include <memory>
#include <optional>
#include <span>
#include <string_view>

#include "base/descriptor.h"
#include "runtime/http/session.h"

namespace duelcast::http {

// A non-blocking byte stream to a client, plain or TLS. Writes give the bytes taken, which is 0 if they would
// block, or kEnded.
class Channel {
 public:
  static constexpr ssize_t kEnded = -1;

  // With a context, the first reads carry out the TLS handshake.
  Channel(Descriptor socket, SSL_CTX* tls);
  Channel(Channel&&) noexcept;
  // Says close_notify on a sound TLS connection.
  ~Channel();

  int descriptor() const { return socket_.get(); }
  bool plain() const { return !tls_; }

  bool handshaking() const;
  // Whether the client has ended its stream, even behind bytes that are still unread.
  bool hung_up() const;

  // Gives what has arrived, in `buffer` or in one like it, or nothing once the stream has ended.
  std::optional<std::span<char>> read(std::span<char> buffer);
  // With TLS, it may take bytes that the socket has no room for, and so may a read.
  ssize_t write(std::string_view first, std::string_view second);
  // How many such bytes there are. Until `flush` has sent them, writes take no more.
  size_t held() const;
  // False if the stream has ended.
  bool flush();
  // Plain channels only.
  ssize_t write_file(int file, size_t size);
  // The last packet of what is written from now on waits for `end_writing`, and leaves with the end.
  void cork() const;
  // Ends the stream that the client reads. Later reads give undecrypted bytes, fit only to be dropped.
  void end_writing();
  // Bytes that were taken and that the client has not acknowledged, without TLS's own.
  size_t unacknowledged() const;
  Flight flight() const;
  void limit_speed(uint64_t bytes_per_s) const;
  bool probe_speed() const;
  uint8_t address_hash() const;

 private:
  struct Tls;

  ssize_t send(std::string_view bytes) const;
  bool send_or_hold(std::string_view records);
  ssize_t write_tls(std::string_view first, std::string_view second);

  Descriptor socket_;
  std::unique_ptr<Tls> tls_;
};

}  // namespace duelcast::http
