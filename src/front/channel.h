#pragma once

#include <openssl/types.h>

#include <memory>
#include <span>
#include <string_view>

#include "edge/session.h"
#include "front/descriptor.h"

namespace duelcast::front {

// A non-blocking byte stream to a client, plain or TLS. Reads and writes give the bytes moved, which is 0 if
// they would block, or kEnded.
class Channel {
 public:
  static constexpr ssize_t kEnded = -1;

  // With a context, the first reads carry out the TLS handshake.
  Channel(Descriptor socket, SSL_CTX* tls);
  Channel(Channel&&) noexcept;
  ~Channel();

  int descriptor() const { return socket_.get(); }
  bool plain() const { return !tls_; }

  // The buffer must hold a whole TLS record (16 KB), so that nothing waits where epoll cannot see it.
  ssize_t read(std::span<char> buffer);
  // Whether the last read stopped because TLS could not write.
  bool read_needs_room() const;
  // After a short write, the next must start with the rest of the same piece.
  ssize_t write(std::string_view first, std::string_view second);
  // Plain channels only.
  ssize_t write_file(int file, size_t size);
  // Ends the stream that the client reads. Later reads give undecrypted bytes, fit only to be dropped.
  void end_writing();
  // Bytes that the kernel holds and the client has not acknowledged, without TLS's own.
  size_t unacknowledged() const;
  Flight flight() const;
  void probe_speed(uint64_t most_bytes_per_s) const;
  uint8_t address_hash() const;

 private:
  struct Tls;

  ssize_t tls_outcome(int result) const;
  ssize_t write_tls(std::string_view bytes);

  Descriptor socket_;
  std::unique_ptr<Tls> tls_;
};

}  // namespace duelcast::front
