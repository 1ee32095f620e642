#pragma once

#include <openssl/types.h>

#include <array>
#include <boost/system/error_code.hpp>
#include <memory>
#include <span>
#include <string>

namespace duelcast::net {

// One end of a TLS connection. It does no I/O, so that its owner can move many records in one system call.
// What `open` or `seal` returns is valid until this thread next calls that method, on any session.
class TlsSession {
 public:
  enum class Side : uint8_t { client, server };
  struct Sealed {
    std::string_view wire;
    // How many of the offered bytes it carries.
    size_t plain = 0;
  };

  TlsSession(SSL_CTX* context, Side side);

  // Takes bytes from the peer, and gives all that they complete. A client's first call starts the handshake.
  std::span<char> open(std::string_view wire);
  // Gives what the session itself has to say, and then the pieces' first 128 KB or so, in full records.
  Sealed seal(std::span<const std::string_view> pieces);
  // The next `seal` tells the peer that nothing follows.
  void close();

  bool established() const;
  bool has_output() const { return !output_.empty(); }
  // Set once nothing more can be opened. It is `eof` after an orderly close.
  boost::system::error_code error() const { return error_; }
  // What the last `wire_bytes` that were sealed carry. An edge compares this with what it sent, and would
  // take TLS's 22 bytes on a 3-byte message for a viewer that is behind.
  size_t plain_bytes(size_t wire_bytes) const;
  SSL* handle() const { return ssl_.get(); }

 private:
  struct Record {
    uint16_t plain = 0;
    uint16_t wire = 0;
  };

  bool seal_record(std::string_view plain);
  void fail();

  std::unique_ptr<SSL, void (*)(SSL*)> ssl_;
  std::string output_;
  boost::system::error_code error_;
  // The newest first.
  std::array<Record, 32> recent_{};
};

}  // namespace duelcast::net
