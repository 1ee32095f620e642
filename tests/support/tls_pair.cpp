#include "support/tls_pair.h"

#include <absl/strings/escaping.h>

#include "base/crypto.h"
#include "base/error.h"

namespace duelcast::test {
namespace {

thread_local std::string peers_secret;

std::string expand_label(const std::string& secret, const std::string& label, char size) {
  const std::string info = std::string{0, size, static_cast<char>(6 + label.size())} + "tls13 " + label;
  return hmac_sha256(secret, info + std::string{0, 1}).substr(0, size);
}

uint8_t* octets_of(std::string& text) { return reinterpret_cast<uint8_t*>(text.data()); }

}  // namespace

TlsPair::Kit::Kit(Side tested_side, const char* suite) : side(tested_side) {
  const TempFolder folder;
  const SelfSigned files = make_self_signed(folder, "edge");
  tested = server_tls(files.cert, files.key);
  peer = client_tls(files.cert);
  if (side == Side::client) std::swap(tested, peer);
  SSL_CTX_set_ciphersuites(peer->native_handle(), suite);
  // A session that is not told its secrets stays with OpenSSL.
  SSL_CTX_set_keylog_callback(peer->native_handle(), [](const SSL* ssl, const char* text) {
    const std::string line = text;
    if (line.starts_with(SSL_is_server(ssl) == 1 ? "SERVER_TRAFFIC_SECRET_0" : "CLIENT_TRAFFIC_SECRET_0"))
      peers_secret = absl::HexStringToBytes(line.substr(line.rfind(' ') + 1));
  });
}

TlsPair::TlsPair(const Kit& kit)
    : tested(kit.tested->native_handle(), kit.side),
      peer(kit.peer->native_handle(), kit.side == Side::client ? Side::server : Side::client) {
  for (int flight = 0; flight < 4; ++flight) {
    opened(tested, sealed(peer));
    opened(peer, sealed(tested));
  }
  invariant(tested.established() && peer.established(), "a handshake in memory succeeds");
  secret_ = peers_secret;
  if (kit.side == Side::client) sequence_ = SSL_CTX_get_num_tickets(kit.peer->native_handle());
}

std::string TlsPair::key() const { return expand_label(secret_, "key", 16); }

std::string TlsPair::forge(std::string_view inner) {
  std::string key = this->key();
  std::string nonce = expand_label(secret_, "iv", 12);
  for (size_t at = 0; at < 8; ++at) octets_of(nonce)[11 - at] ^= sequence_ >> (8 * at);
  ++sequence_;
  std::string body(inner);
  std::string tag(16, 0);
  const size_t length = body.size() + tag.size();
  std::string head{23, 3, 3, static_cast<char>(length >> 8U), static_cast<char>(length)};
  const std::unique_ptr<EVP_CIPHER_CTX, decltype(&EVP_CIPHER_CTX_free)> cipher(EVP_CIPHER_CTX_new(),
                                                                               EVP_CIPHER_CTX_free);
  int size = 0;
  EVP_EncryptInit(cipher.get(), EVP_aes_128_gcm(), octets_of(key), octets_of(nonce));
  EVP_EncryptUpdate(cipher.get(), nullptr, &size, octets_of(head), 5);
  EVP_EncryptUpdate(cipher.get(), octets_of(body), &size, octets_of(body), static_cast<int>(body.size()));
  EVP_EncryptFinal(cipher.get(), octets_of(tag), &size);
  EVP_CIPHER_CTX_ctrl(cipher.get(), EVP_CTRL_AEAD_GET_TAG, 16, tag.data());
  return head + body + tag;
}

void TlsPair::update_forging_key() {
  secret_ = expand_label(secret_, "traffic upd", 32);
  sequence_ = 0;
}

std::string opened(net::TlsSession& session, std::string_view wire) {
  const std::span<char> plain = session.open(wire);
  return {plain.begin(), plain.end()};
}

std::string sealed(net::TlsSession& session, std::string_view plain) {
  return std::string(session.seal({&plain, 1}).wire);
}

}  // namespace duelcast::test
