#include "runtime/net/tls.h"

#include <fmt/format.h>
#include <openssl/err.h>

#include <boost/asio/ip/address.hpp>

#include "base/crypto.h"
#include "base/error.h"
#include "runtime/net/tls_session.h"

namespace duelcast {
namespace {

namespace ssl = boost::asio::ssl;

TlsContext make_context(const std::shared_ptr<bool>& wants_passphrase = std::make_shared<bool>()) {
  auto context = std::make_shared<ssl::context>(ssl::context::tls);
  // OpenSSL's own prompt would wait for a terminal, on the event loop.
  context->set_password_callback([wants_passphrase](size_t, ssl::context::password_purpose) {
    *wants_passphrase = true;
    return std::string();
  });
  SSL_CTX_set_min_proto_version(context->native_handle(), TLS1_2_VERSION);
  SSL_CTX_set_keylog_callback(context->native_handle(), net::TlsSession::note_secret);
  // A client offers a key for the first, and P-384 costs both ends ten times as much. An OpenSSL that lacks
  // one of these keeps its own list.
  if (SSL_CTX_set1_groups_list(context->native_handle(), "X25519:P-256:P-384:P-521") != 1) ERR_clear_error();
  // AES-128 matches the strength of those keys, and takes a fifth less time than AES-256. A phone that has no
  // AES instructions asks for ChaCha first, and gets it.
  SSL_CTX_set_ciphersuites(context->native_handle(),
                           "TLS_AES_128_GCM_SHA256:TLS_AES_256_GCM_SHA384:TLS_CHACHA20_POLY1305_SHA256");
  SSL_CTX_set_options(context->native_handle(), SSL_OP_CIPHER_SERVER_PREFERENCE | SSL_OP_PRIORITIZE_CHACHA);
  return context;
}

void check(const boost::system::error_code& error, std::string_view what, const std::filesystem::path& path) {
  if (!error) return;
  throw Refusal(Code::malformed, fmt::format("cannot use the TLS {} {}: {}", what, path.string(),
                                             exists(path) ? error.message() : "there is no such file"));
}

void trust(ssl::context& context, const std::filesystem::path& ca) {
  boost::system::error_code error;
  check(context.load_verify_file(ca, error), "authority", ca);
  // The operator's file is trusted as it is, also if it holds an intermediate without its root.
  X509_STORE_set_flags(SSL_CTX_get_cert_store(context.native_handle()), X509_V_FLAG_PARTIAL_CHAIN);
}

// As every peer will, at either end of a link. An expiry is reported elsewhere.
void check_own_certificate(SSL_CTX* context, const std::filesystem::path& cert,
                           const std::filesystem::path& ca) {
  X509* own = SSL_CTX_get0_certificate(context);
  STACK_OF(X509)* chain = nullptr;
  SSL_CTX_get0_chain_certs(context, static_cast<void*>(&chain));
  for (const int purpose : {X509_PURPOSE_SSL_SERVER, X509_PURPOSE_SSL_CLIENT}) {
    const std::unique_ptr<X509_STORE_CTX, decltype(&X509_STORE_CTX_free)> trial(X509_STORE_CTX_new(),
                                                                                X509_STORE_CTX_free);
    X509_STORE_CTX_init(trial.get(), SSL_CTX_get_cert_store(context), own, chain);
    X509_STORE_CTX_set_purpose(trial.get(), purpose);
    X509_STORE_CTX_set_flags(trial.get(), X509_V_FLAG_NO_CHECK_TIME);
    if (X509_verify_cert(trial.get()) == 1) continue;
    ERR_clear_error();
    throw Refusal(
        Code::malformed,
        fmt::format("cannot use the TLS certificate {}: nodes that trust {} would refuse it as a {}'s: {}",
                    cert.string(), ca.string(), purpose == X509_PURPOSE_SSL_SERVER ? "server" : "client",
                    X509_verify_cert_error_string(X509_STORE_CTX_get_error(trial.get()))));
  }
}

}  // namespace

TlsContext server_tls(const std::filesystem::path& cert, const std::filesystem::path& key) {
  const auto wants_passphrase = std::make_shared<bool>();
  TlsContext context = make_context(wants_passphrase);
  boost::system::error_code error;
  check(context->use_certificate_chain_file(cert, error), "certificate", cert);
  if (context->use_private_key_file(key, ssl::context::pem, error) && *wants_passphrase) {
    ERR_clear_error();
    throw Refusal(Code::malformed,
                  fmt::format("cannot use the TLS key {}: it has a passphrase, which `openssl pkey` removes",
                              key.string()));
  }
  check(error, "key", key);
  // OpenSSL compares a key only with a certificate of its own type.
  if (SSL_CTX_check_private_key(context->native_handle()) != 1) {
    ERR_clear_error();
    throw Refusal(Code::malformed, fmt::format("cannot use the TLS key {}: it does not belong to {}",
                                               key.string(), cert.string()));
  }
  return context;
}

TlsContext client_tls(const std::filesystem::path& ca) {
  TlsContext context = make_context();
  context->set_verify_mode(ssl::verify_peer);
  if (ca.empty()) {
    context->set_default_verify_paths();
  } else {
    trust(*context, ca);
  }
  return context;
}

TlsContext mutual_tls(const std::filesystem::path& cert, const std::filesystem::path& key,
                      const std::filesystem::path& ca) {
  TlsContext context = server_tls(cert, key);
  context->set_verify_mode(ssl::verify_peer | ssl::verify_fail_if_no_peer_cert);
  trust(*context, ca);
  check_own_certificate(context->native_handle(), cert, ca);
  return context;
}

TlsContext secret_tls(std::string_view secret) {
  const std::string seed = hmac_sha256(secret, "key of the links between regions");
  const std::unique_ptr<EVP_PKEY, decltype(&EVP_PKEY_free)> key(
      EVP_PKEY_new_raw_private_key(EVP_PKEY_ED25519, nullptr,
                                   reinterpret_cast<const unsigned char*>(seed.data()), seed.size()),
      EVP_PKEY_free);
  const std::unique_ptr<X509, decltype(&X509_free)> certificate(X509_new(), X509_free);
  X509_gmtime_adj(X509_getm_notBefore(certificate.get()), 0);
  X509_gmtime_adj(X509_getm_notAfter(certificate.get()), 0);
  TlsContext context = make_context();
  SSL_CTX* handle = context->native_handle();
  invariant(X509_set_pubkey(certificate.get(), key.get()) == 1 &&
                X509_sign(certificate.get(), key.get(), nullptr) > 0 &&
                SSL_CTX_use_cert_and_key(handle, certificate.get(), key.get(), nullptr, 1) == 1,
            "a digest makes a key");
  SSL_CTX_set_min_proto_version(handle, TLS1_3_VERSION);
  context->set_verify_mode(ssl::verify_peer | ssl::verify_fail_if_no_peer_cert);
  // The handshake proves that the peer has the key of its certificate. The context keeps this one alive.
  SSL_CTX_set_cert_verify_callback(
      handle,
      [](X509_STORE_CTX* shown, void* own) {
        if (EVP_PKEY_eq(X509_get0_pubkey(X509_STORE_CTX_get0_cert(shown)), static_cast<EVP_PKEY*>(own)) == 1)
          return 1;
        X509_STORE_CTX_set_error(shown, X509_V_ERR_CERT_UNTRUSTED);
        return 0;
      },
      key.get());
  return context;
}

void expect_host(SSL* session, const std::string& name) {
  // A full name may end in a dot, which certificates leave out.
  const std::string host = name.substr(0, name.find_last_not_of('.') + 1);
  SSL_set1_host(session, host.c_str());
  boost::system::error_code is_a_name;
  boost::asio::ip::make_address(host, is_a_name);
  if (is_a_name) SSL_set_tlsext_host_name(session, host.c_str());
}

}  // namespace duelcast
