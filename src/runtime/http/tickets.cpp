#include "runtime/http/tickets.h"

#include <openssl/core_names.h>
#include <openssl/rand.h>
#include <openssl/ssl.h>

#include <algorithm>
#include <array>

#include "base/crypto.h"

namespace duelcast::http {
namespace {

// As a context stores them.
struct TicketKeys {
  std::array<uint8_t, 16> name;
  std::array<uint8_t, 32> mac;
  std::array<uint8_t, 32> cipher;
};

TicketKeys ticket_keys_of(std::string_view secret) {
  TicketKeys keys{};
  const auto derive = [&](auto& key, std::string_view use) {
    std::copy_n(hmac_sha256(secret, use).begin(), key.size(), key.begin());
  };
  derive(keys.name, "TLS ticket name");
  derive(keys.mac, "TLS ticket MAC");
  derive(keys.cipher, "TLS ticket cipher");
  return keys;
}

const TicketKeys& process_ticket_keys() {
  static const TicketKeys kKeys = ticket_keys_of(random_bytes(32));
  return kKeys;
}

// A ticket of TLS 1.2 holds its session's own keys, so a lasting secret would open recorded traffic.
int use_ticket_keys(SSL* session, uint8_t* name, uint8_t* iv, EVP_CIPHER_CTX* cipher, EVP_MAC_CTX* mac,
                    int sealing) {
  enum Outcome : int8_t { failed = -1, unknown_key, sealed, opened_and_to_be_renewed };
  TicketKeys keys = process_ticket_keys();
  if (SSL_version(session) >= TLS1_3_VERSION)
    SSL_CTX_get_tlsext_ticket_keys(SSL_get_SSL_CTX(session), &keys, sizeof keys);
  if (sealing != 0) {
    std::ranges::copy(keys.name, name);
    if (RAND_bytes(iv, EVP_MAX_IV_LENGTH) != 1) return failed;
  } else if (!std::equal(keys.name.begin(), keys.name.end(), name)) {
    return unknown_key;
  }
  std::string digest = "SHA256";
  const std::array parameters = {OSSL_PARAM_construct_utf8_string(OSSL_MAC_PARAM_DIGEST, digest.data(), 0),
                                 OSSL_PARAM_construct_end()};
  if (EVP_CipherInit_ex(cipher, EVP_aes_256_cbc(), nullptr, keys.cipher.data(), iv, sealing) != 1 ||
      EVP_MAC_init(mac, keys.mac.data(), keys.mac.size(), parameters.data()) != 1)
    return failed;
  return sealing != 0 ? sealed : opened_and_to_be_renewed;
}

}  // namespace

void give_tickets(SSL_CTX* context, std::string_view secret) {
  TicketKeys keys = secret.empty() ? process_ticket_keys() : ticket_keys_of(secret);
  SSL_CTX_set_tlsext_ticket_keys(context, &keys, sizeof keys);
  SSL_CTX_set_tlsext_ticket_key_evp_cb(context, use_ticket_keys);
  SSL_CTX_set_session_cache_mode(context, SSL_SESS_CACHE_OFF);
  SSL_CTX_set_num_tickets(context, 1);
}

}  // namespace duelcast::http
