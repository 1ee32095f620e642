#pragma once

#include <memory>
#include <optional>
#include <span>

#include "client/net/address.h"
#include "client/net/carrier.h"

namespace duelcast::client {

// A non-blocking TCP connection, with TLS if its address asks for it.
class PolledSocket {
 public:
  using Ticket = std::shared_ptr<SSL_SESSION>;
  struct Tuning {
    // The kernel's receive buffer, or 0 for its default.
    uint32_t receive_buffer = 0;
    // Picks the source address on loopback, where one address would run out of ports.
    uint64_t spread = 0;
    // An IPv4 address to connect from, or 0.
    uint32_t source = 0;
    // Resumes that TLS session, if its certificate covers this address too.
    Ticket ticket{};
  };

  // Starts to connect. If the process has no descriptor left, it has -1 and is gone at once.
  PolledSocket(const Address& address, boost::asio::ssl::context& tls, const Tuning& tuning);
  explicit PolledSocket(int accepted) : descriptor_(accepted) {}
  // It has no descriptor.
  explicit PolledSocket(std::unique_ptr<Passage> passage) : descriptor_(-1), passage_(std::move(passage)) {}
  PolledSocket(const PolledSocket&) = delete;
  PolledSocket& operator=(const PolledSocket&) = delete;
  ~PolledSocket();

  int descriptor() const { return descriptor_; }
  // Both give 0 if they would block, and nothing once the connection is gone.
  std::optional<size_t> read(std::span<char> into);
  std::optional<size_t> write(std::string_view bytes);
  bool connected() const;
  uint16_t local_port() const;
  // How many of the connection's bytes the reads so far stand for. With TLS, it needs a `source`.
  uint64_t bytes_read() const;
  // A read then gives one record at most, however much has arrived.
  bool reads_in_records() const { return session_ != nullptr; }
  // The last write waits for the other side's part of the TLS handshake.
  bool write_needs_input() const { return session_ && SSL_in_init(session_) && SSL_want_read(session_); }
  // With TLS, there is one once anything has been read.
  Ticket ticket() const;
  // Why the other side's certificate was refused, if it was.
  std::optional<std::string> certificate_problem() const;

 private:
  std::optional<size_t> outcome(ssize_t result) const;

  int descriptor_;
  std::unique_ptr<Passage> passage_;
  SSL* session_ = nullptr;
  uint64_t plain_bytes_ = 0;
};

}  // namespace duelcast::client
