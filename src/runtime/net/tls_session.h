#pragma once

#include <openssl/types.h>

#include <array>
#include <boost/system/error_code.hpp>
#include <memory>
#include <span>
#include <string>

#include "runtime/net/record_layer.h"

namespace duelcast::net {

// One end of a TLS connection. It does no I/O, so that its owner can move many records in one system call.
// What `open` or `seal` returns is valid until this thread next calls that method, on any session.
//
// OpenSSL does the handshake. If that agrees on TLS 1.3 with AES-GCM and full records, a RecordLayer takes
// over, and OpenSSL's 15 KB are freed. See journal/tls-records.md.
class TlsSession {
 public:
  enum class Side : uint8_t { client, server };
  struct Sealed {
    std::string_view wire;
    // How many of the offered bytes it carries.
    size_t plain = 0;
  };

  TlsSession(SSL_CTX* context, Side side);
  // The context's key log. Sessions of a context without it stay with OpenSSL.
  static void note_secret(const SSL* ssl, const char* line);

  // Takes bytes from the peer, and gives all that they complete. A client's first call starts the handshake.
  std::span<char> open(std::string_view wire);
  // Gives what the session itself has to say, and then the pieces' first 128 KB or so, in full records.
  Sealed seal(std::span<const std::string_view> pieces);
  // The next `seal` tells the peer that nothing follows.
  void close();

  bool established() const { return established_; }
  bool has_output() const { return !output_.empty() || records_.owes_alert(); }
  // Set once nothing more can be opened. It is `eof` after an orderly close.
  boost::system::error_code error() const { return ssl_ ? error_ : records_.error(); }
  // What the last `wire_bytes` that were sealed carry. An edge compares this with what it sent, and would
  // take TLS's 22 bytes on a 3-byte message for a viewer that is behind.
  size_t plain_bytes(size_t wire_bytes) const;
  // Null once OpenSSL has no part in it any more.
  SSL* handle() const { return ssl_.get(); }

 private:
  struct Record {
    uint16_t plain = 0;
    uint16_t wire = 0;
  };

  void shake_hands();
  size_t open_by_openssl(std::span<char> into);
  size_t seal_by_openssl(char* into, std::span<const std::string_view> pieces);
  void fail();

  std::unique_ptr<SSL, void (*)(SSL*)> ssl_;
  std::string output_;
  boost::system::error_code error_;
  bool established_ = false;
  RecordLayer records_;
  // The newest first.
  std::array<Record, 32> recent_{};
};

}  // namespace duelcast::net
