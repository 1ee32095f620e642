#include "ingest/webrtc/dtls.h"

#include <absl/strings/match.h>
#include <fmt/format.h>
#include <openssl/err.h>
#include <openssl/ssl.h>

#include <span>

#include "base/error.h"

namespace duelcast::webrtc {
namespace {

constexpr long kHandshakePacketBytes = 1200;
constexpr size_t kKeyBytes = 16;

std::string fingerprint_of(const X509* certificate, const EVP_MD* hash) {
  std::array<uint8_t, EVP_MAX_MD_SIZE> digest{};
  unsigned size = 0;
  if (certificate == nullptr || X509_digest(certificate, hash, digest.data(), &size) != 1) return "";
  return fmt::format("{:02X}", fmt::join(std::span(digest).first(size), ":"));
}

const EVP_MD* hash_named(const std::string& name) {
  if (absl::EqualsIgnoreCase(name, "sha-256")) return EVP_sha256();
  if (absl::EqualsIgnoreCase(name, "sha-384")) return EVP_sha384();
  if (absl::EqualsIgnoreCase(name, "sha-512")) return EVP_sha512();
  throw Refusal(Code::malformed, "the offer's fingerprint must be by SHA-256, SHA-384 or SHA-512");
}

// OpenSSL's memory buffers would join its packets. This passes each to the function in its data.
BIO_METHOD* packet_writer() {
  static BIO_METHOD* const method = [] {
    BIO_METHOD* made = BIO_meth_new(BIO_TYPE_SOURCE_SINK | BIO_get_new_index(), "packets");
    BIO_meth_set_ctrl(made,
                      [](BIO*, int command, long, void*) { return command == BIO_CTRL_FLUSH ? 1L : 0L; });
    BIO_meth_set_write(made, [](BIO* bio, const char* bytes, int size) {
      (*static_cast<std::function<void(std::string_view)>*>(BIO_get_data(bio)))(
          std::string_view(bytes, size));
      return size;
    });
    return made;
  }();
  return method;
}

}  // namespace

DtlsIdentity::DtlsIdentity() : context_(SSL_CTX_new(DTLS_method()), SSL_CTX_free) {
  constexpr long kDayS = 24L * 3600;
  const std::unique_ptr<EVP_PKEY, void (*)(EVP_PKEY*)> key(EVP_EC_gen("P-256"), EVP_PKEY_free);
  const std::unique_ptr<X509, void (*)(X509*)> certificate(X509_new(), X509_free);
  X509_NAME* name = X509_get_subject_name(certificate.get());
  X509_NAME_add_entry_by_txt(name, "CN", MBSTRING_ASC, reinterpret_cast<const uint8_t*>("duelcast"), -1, -1,
                             0);
  X509_set_issuer_name(certificate.get(), name);
  ASN1_INTEGER_set(X509_get_serialNumber(certificate.get()), 1);
  X509_gmtime_adj(X509_getm_notBefore(certificate.get()), -kDayS);
  X509_gmtime_adj(X509_getm_notAfter(certificate.get()), 30 * kDayS);
  X509_set_pubkey(certificate.get(), key.get());
  invariant(X509_sign(certificate.get(), key.get(), EVP_sha256()) > 0, "a new key can sign");
  fingerprint_ = fingerprint_of(certificate.get(), EVP_sha256());

  SSL_CTX* context = context_.get();
  SSL_CTX_use_certificate(context, certificate.get());
  SSL_CTX_use_PrivateKey(context, key.get());
  SSL_CTX_set_min_proto_version(context, DTLS1_2_VERSION);
  SSL_CTX_set_options(context, SSL_OP_NO_QUERY_MTU | SSL_OP_NO_TICKET | SSL_OP_NO_RENEGOTIATION);
  SSL_CTX_set_tlsext_use_srtp(context, "SRTP_AEAD_AES_128_GCM:SRTP_AES128_CM_SHA1_80");
  // Her certificate is judged by its fingerprint, before any key is taken.
  SSL_CTX_set_verify(context, SSL_VERIFY_PEER | SSL_VERIFY_FAIL_IF_NO_PEER_CERT, nullptr);
  SSL_CTX_set_cert_verify_callback(
      context, [](X509_STORE_CTX*, void*) { return 1; }, nullptr);
}

Dtls::Dtls(const DtlsIdentity& identity, const Agreement& agreement,
           std::function<void(std::string_view)> send)
    : agreement_(agreement),
      hash_(hash_named(agreement.hash_name)),
      send_(std::move(send)),
      ssl_(SSL_new(identity.context_.get()), SSL_free) {
  BIO* out = BIO_new(packet_writer());
  BIO_set_data(out, &send_);
  BIO_set_init(out, 1);
  SSL_set_bio(ssl_.get(), BIO_new(BIO_s_mem()), out);
  SSL_set_mtu(ssl_.get(), kHandshakePacketBytes);
  // OpenSSL would wait a second before its first repeat.
  DTLS_set_timer_cb(ssl_.get(),
                    [](SSL*, unsigned last_us) { return std::clamp(2 * last_us, 150'000U, 2'000'000U); });
  agreement.is_dtls_server ? SSL_set_accept_state(ssl_.get()) : SSL_set_connect_state(ssl_.get());
}

void Dtls::take(std::string_view packet) {
  BIO_write(SSL_get_rbio(ssl_.get()), packet.data(), static_cast<int>(packet.size()));
  ERR_clear_error();
  // Reading drives the handshake. Nothing is agreed that could come after it.
  std::array<char, 2048> unused{};
  const int outcome = SSL_get_error(ssl_.get(), SSL_read(ssl_.get(), unused.data(), unused.size()));
  BIO_reset(SSL_get_rbio(ssl_.get()));
  if (outcome == SSL_ERROR_ZERO_RETURN) throw Refusal(Code::ended, "the caller has hung up");
  if (outcome == SSL_ERROR_SSL) throw Refusal(Code::malformed, "the caller's DTLS has failed");
  if (!ciphers_ && SSL_is_init_finished(ssl_.get()) == 1) take_keys();
}

void Dtls::take_keys() {
  if (!absl::EqualsIgnoreCase(fingerprint_of(SSL_get0_peer_certificate(ssl_.get()), hash_),
                              agreement_.fingerprint))
    throw Refusal(Code::unauthorized, "the caller's certificate is not that of the offer");
  const SRTP_PROTECTION_PROFILE* profile = SSL_get_selected_srtp_profile(ssl_.get());
  if (profile == nullptr)
    throw Refusal(Code::unsupported, "the caller has no SRTP cipher in common with this node");
  const bool is_gcm = profile->id == SRTP_AEAD_AES_128_GCM;
  const size_t salt_bytes = is_gcm ? 12 : 14;
  // The client's key, the server's key, and then their salts.
  std::string material(2 * (kKeyBytes + salt_bytes), 0);
  constexpr std::string_view kLabel = "EXTRACTOR-dtls_srtp";
  if (SSL_export_keying_material(ssl_.get(), reinterpret_cast<uint8_t*>(material.data()), material.size(),
                                 kLabel.data(), kLabel.size(), nullptr, 0, 0) != 1)
    throw Refusal(Code::unavailable, "DTLS gives no keys");
  const auto key_of = [&](size_t side) {
    return material.substr(side * kKeyBytes, kKeyBytes) +
           material.substr(2 * kKeyBytes + side * salt_bytes, salt_bytes);
  };
  const size_t own = agreement_.is_dtls_server ? 1 : 0;
  ciphers_.emplace(Ciphers{{Srtp::Way::in, is_gcm, key_of(1 - own)}, {Srtp::Way::out, is_gcm, key_of(own)}});
}

void Dtls::look_after() { DTLSv1_handle_timeout(ssl_.get()); }

void Dtls::hang_up() { SSL_shutdown(ssl_.get()); }

}  // namespace duelcast::webrtc
