#pragma once

#include <openssl/types.h>

#include <functional>

#include "ingest/webrtc/sdp.h"
#include "ingest/webrtc/srtp.h"

namespace duelcast::webrtc {

// A new certificate, which only its fingerprint in the answer vouches for.
class DtlsIdentity {
 public:
  DtlsIdentity();

  const std::string& fingerprint() const { return fingerprint_; }

 private:
  friend class Dtls;

  std::unique_ptr<SSL_CTX, void (*)(SSL_CTX*)> context_;
  std::string fingerprint_;
};

// The handshake that gives SRTP its keys (RFC 5764).
class Dtls {
 public:
  struct Ciphers {
    Srtp in;
    Srtp out;
  };

  // Throws Refusal if her fingerprint has a hash that is weak or unknown.
  Dtls(const DtlsIdentity& identity, const Agreement& agreement, std::function<void(std::string_view)> send);
  Dtls(const Dtls&) = delete;
  Dtls& operator=(const Dtls&) = delete;

  // An empty packet only starts the handshake. Throws Refusal once that has failed, or she has hung up.
  void take(std::string_view packet);
  // Repeats what she has not answered. Call it about ten times a second.
  void look_after();
  void hang_up();

  // Null until she has proved the certificate of her offer.
  Ciphers* ciphers() { return ciphers_ ? &*ciphers_ : nullptr; }

 private:
  void take_keys();

  const Agreement& agreement_;
  const EVP_MD* hash_;
  std::function<void(std::string_view)> send_;
  std::unique_ptr<SSL, void (*)(SSL*)> ssl_;
  std::optional<Ciphers> ciphers_;
};

}  // namespace duelcast::webrtc
