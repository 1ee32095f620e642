#pragma once

#include "runtime/net/tls.h"
#include "runtime/net/tls_session.h"
#include "support/system.h"

namespace duelcast::test {

// The two ends of a TLS 1.3 connection after their handshake. The `peer` is all OpenSSL's.
class TlsPair {
 public:
  using Side = net::TlsSession::Side;

  // Contexts for many pairs.
  struct Kit {
    explicit Kit(Side tested_side = Side::server, const char* suite = "TLS_AES_128_GCM_SHA256");

    Side side;
    TlsContext tested;
    TlsContext peer;
  };

  explicit TlsPair(const Kit& kit);

  // A record under the peer's key of AES-128, around any content, type and padding. It is not for a peer that
  // sends records of its own.
  std::string forge(std::string_view inner);
  void update_forging_key();
  // What protects the peer's records.
  const std::string& secret() const { return secret_; }
  std::string key() const;

  net::TlsSession tested;
  net::TlsSession peer;

 private:
  std::string secret_;
  uint64_t sequence_ = 0;
};

std::string opened(net::TlsSession& session, std::string_view wire);
std::string sealed(net::TlsSession& session, std::string_view plain = {});

}  // namespace duelcast::test
