#include "runtime/http/tickets.h"

#include <fmt/format.h>
#include <openssl/core_names.h>
#include <openssl/rand.h>

#include <algorithm>
#include <cstring>
#include <optional>

#include "base/crypto.h"
#include "base/error.h"

namespace duelcast::http {
namespace {

// Of the Tickets among a context's data.
int place() {
  static const int kPlace = SSL_CTX_get_ex_new_index(0, nullptr, nullptr, nullptr, nullptr);
  return kPlace;
}

std::optional<Tickets::Clock::time_point> full_handshake_of(SSL_SESSION* session) {
  void* data = nullptr;
  size_t size = 0;
  SSL_SESSION_get0_ticket_appdata(session, &data, &size);
  Tickets::Clock::time_point at;
  if (size != sizeof at) return std::nullopt;
  std::memcpy(&at, data, size);
  return at;
}

}  // namespace

// Random keys are drawn in place, so that no copy outlives them.
Tickets::Keys::Keys(std::string_view secret, Hour hour) {
  const auto make = [&](auto& key, std::string_view use) {
    if (secret.empty())
      return invariant(RAND_priv_bytes(key.data(), key.size()) == 1, "the system has random numbers");
    const std::string label = fmt::format("TLS ticket {} {}", use, hour.time_since_epoch().count());
    std::copy_n(hmac_sha256(secret, label).begin(), key.size(), key.begin());
  };
  make(name, "name");
  make(mac, "MAC");
  make(cipher, "cipher");
  std::memcpy(name.data(), &hour, sizeof hour);
}

Tickets::Keys::~Keys() {
  OPENSSL_cleanse(mac.data(), mac.size());
  OPENSSL_cleanse(cipher.data(), cipher.size());
}

void Tickets::serve(SSL_CTX* context, std::string_view secret) {
  secret_ = secret;
  shared_.clear();
  SSL_CTX_set_ex_data(context, place(), this);
  SSL_CTX_set_tlsext_ticket_key_evp_cb(context, use_keys);
  SSL_CTX_set_session_ticket_cb(context, note_descent, check_descent, this);
  SSL_CTX_set_timeout(context, std::chrono::seconds(kLife).count());
  SSL_CTX_set_session_cache_mode(context, SSL_SESS_CACHE_OFF);
  SSL_CTX_set_num_tickets(context, 1);
}

void Tickets::forget_old_keys() {
  for (auto* keys : {&shared_, &own_}) keys->erase(keys->begin(), keys->lower_bound(this_hour() - kLife));
}

// Another server's clock may be in the next hour already. A ticket of TLS 1.2 holds its session's own keys,
// so a lasting secret would open recorded traffic.
const Tickets::Keys* Tickets::keys_of(Hour hour, const SSL* session) {
  if (hour < this_hour() - kLife || hour > this_hour() + std::chrono::hours(1)) return nullptr;
  const std::string_view secret = SSL_version(session) >= TLS1_3_VERSION ? secret_ : std::string_view();
  return &(secret.empty() ? own_ : shared_).try_emplace(hour, secret, hour).first->second;
}

int Tickets::use_keys(SSL* session, uint8_t* name, uint8_t* iv, EVP_CIPHER_CTX* cipher, EVP_MAC_CTX* mac,
                      int sealing) {
  enum Outcome : int8_t { failed = -1, unknown_key, sealed, opened_and_to_be_renewed };
  Tickets& self = *static_cast<Tickets*>(SSL_CTX_get_ex_data(SSL_get_SSL_CTX(session), place()));
  Hour hour = self.this_hour();
  if (sealing == 0) std::memcpy(&hour, name, sizeof hour);
  const Keys* keys = self.keys_of(hour, session);
  if (keys == nullptr) return unknown_key;
  if (sealing != 0) {
    std::ranges::copy(keys->name, name);
    if (RAND_bytes(iv, EVP_MAX_IV_LENGTH) != 1) return failed;
  } else if (!std::equal(keys->name.begin(), keys->name.end(), name)) {
    return unknown_key;
  }
  std::string digest = "SHA256";
  const std::array parameters = {OSSL_PARAM_construct_utf8_string(OSSL_MAC_PARAM_DIGEST, digest.data(), 0),
                                 OSSL_PARAM_construct_end()};
  if (EVP_CipherInit_ex(cipher, EVP_aes_256_cbc(), nullptr, keys->cipher.data(), iv, sealing) != 1 ||
      EVP_MAC_init(mac, keys->mac.data(), keys->mac.size(), parameters.data()) != 1)
    return failed;
  return sealing != 0 ? sealed : opened_and_to_be_renewed;
}

// A resumed session has the time from its ticket.
int Tickets::note_descent(SSL* session, void* tickets) {
  if (full_handshake_of(SSL_get_session(session))) return 1;
  const Clock::time_point now = static_cast<Tickets*>(tickets)->now_();
  return SSL_SESSION_set1_ticket_appdata(SSL_get_session(session), &now, sizeof now);
}

SSL_TICKET_RETURN Tickets::check_descent(SSL* /*session*/, SSL_SESSION* offered, const uint8_t* /*name*/,
                                         size_t /*name_size*/, SSL_TICKET_STATUS status, void* tickets) {
  const auto began = status == SSL_TICKET_SUCCESS_RENEW ? full_handshake_of(offered) : std::nullopt;
  const bool good = began && static_cast<Tickets*>(tickets)->now_() < *began + kLongestDescent;
  return good ? SSL_TICKET_RETURN_USE_RENEW : SSL_TICKET_RETURN_IGNORE_RENEW;
}

}  // namespace duelcast::http
