#include "runtime/net/tls_session.h"

#include <absl/container/inlined_vector.h>
#include <openssl/err.h>
#include <openssl/ssl.h>

#include <algorithm>
#include <boost/asio/error.hpp>
#include <boost/asio/ssl/error.hpp>
#include <vector>

#include "base/error.h"

namespace duelcast::net {
namespace {

constexpr size_t kRecordBytes = RecordLayer::kContentBytes;
// A whole segment of the usual top rung. A full socket leaves its owner with up to this much.
constexpr size_t kBatchBytes = 8 * kRecordBytes;
// More than any cipher adds to a record, even in the smallest fragments that a client may ask for.
constexpr size_t kRecordSlack = 4096;

// Where OpenSSL reads and writes during one call.
thread_local std::string_view source;
thread_local std::string* sink = nullptr;
// Of the session that is in its handshake.
thread_local RecordLayer* successor = nullptr;
// That OpenSSL has read. It bounds empty records and warnings itself, but not key updates.
thread_local size_t handshake_messages = 0;

BIO* new_bio() {
  static const BIO_METHOD* const method = [] {
    BIO_METHOD* made = BIO_meth_new(BIO_TYPE_SOURCE_SINK, "session");
    BIO_meth_set_ctrl(made, [](BIO*, int command, long, void*) -> long { return command == BIO_CTRL_FLUSH; });
    BIO_meth_set_read(made, [](BIO* bio, char* into, int size) {
      BIO_clear_retry_flags(bio);
      const size_t taken = source.copy(into, size);
      source.remove_prefix(taken);
      if (taken == 0) BIO_set_retry_read(bio);
      return taken == 0 ? -1 : static_cast<int>(taken);
    });
    BIO_meth_set_write(made, [](BIO*, const char* bytes, int size) {
      sink->append(bytes, size);
      return size;
    });
    return made;
  }();
  return BIO_new(method);
}

// A server's tickets are its first records under its new key.
void count_record(int writing, int /*version*/, int type, const void* /*bytes*/, size_t /*size*/,
                  SSL* /*ssl*/, void* /*argument*/) {
  if (writing == 0 && type == SSL3_RT_HANDSHAKE) ++handshake_messages;
  if (successor != nullptr && type == SSL3_RT_HEADER)
    (writing != 0 ? successor->sending : successor->receiving).skip_record();
}

}  // namespace

TlsSession::TlsSession(SSL_CTX* context, Side side)
    : ssl_(SSL_new(context), SSL_free), records_(side == Side::client) {
  BIO* bio = new_bio();
  invariant(ssl_ && bio != nullptr, "there is memory for a TLS connection");
  SSL_set_bio(handle(), bio, bio);
  SSL_set_mode(handle(), SSL_MODE_RELEASE_BUFFERS);
  SSL_set_msg_callback(handle(), count_record);
  side == Side::client ? SSL_set_connect_state(handle()) : SSL_set_accept_state(handle());
}

// A line is a label, the client's random and a secret.
void TlsSession::note_secret(const SSL* ssl, const char* line) {
  const bool servers = std::string_view(line).starts_with("SERVER_TRAFFIC_SECRET_0 ");
  if (successor == nullptr || (!servers && !std::string_view(line).starts_with("CLIENT_TRAFFIC_SECRET_0 ")))
    return;
  std::array<uint8_t, EVP_MAX_MD_SIZE> secret{};
  size_t size = 0;
  OPENSSL_hexstr2buf_ex(secret.data(), secret.size(), &size, std::strrchr(line, ' ') + 1, '\0');
  (servers == (SSL_is_server(ssl) == 1) ? successor->sending : successor->receiving)
      .set_secret({secret.data(), size});
  OPENSSL_cleanse(secret.data(), size);
}

// OpenSSL reads no further than the peer's Finished.
void TlsSession::shake_hands() {
  successor = &records_;
  established_ = SSL_do_handshake(handle()) == 1;
  successor = nullptr;
  if (!established_) return SSL_want_read(handle()) ? void() : fail();
  const uint32_t suite = SSL_CIPHER_get_id(SSL_get_current_cipher(handle()));
  const uint8_t fragments = SSL_SESSION_get_max_fragment_length(SSL_get0_session(handle()));
  if ((suite == TLS1_3_CK_AES_128_GCM_SHA256 || suite == TLS1_3_CK_AES_256_GCM_SHA384) &&
      fragments == TLSEXT_max_fragment_length_DISABLED && records_.sending.has_secret() &&
      records_.receiving.has_secret() && RecordKey::usable())
    return ssl_.reset();
  // They would outlast OpenSSL's key updates.
  records_.sending = records_.receiving = {};
}

std::span<char> TlsSession::open(std::string_view wire) {
  thread_local std::vector<char> plain;
  // Earlier bytes may have begun a record.
  plain.resize(std::max(plain.size(), wire.size() + 2 * kRecordBytes));
  source = wire;
  sink = &output_;
  if (!established() && !error_) shake_hands();
  const size_t filled = !ssl_           ? records_.open(plain.data(), source)
                        : established() ? open_by_openssl(plain)
                                        : 0;
  source = {};
  return std::span(plain).first(filled);
}

size_t TlsSession::open_by_openssl(std::span<char> into) {
  size_t filled = 0;
  handshake_messages = 0;
  while (!error_) {
    size_t more = 0;
    if (SSL_read_ex(handle(), into.data() + filled, into.size() - filled, &more) != 1) {
      if (!SSL_want_read(handle())) fail();
      break;
    }
    filled += more;
    if (source.empty()) break;
  }
  records_.idle.earn(filled);
  if (!records_.idle.take(handshake_messages)) {
    ERR_raise(ERR_LIB_SSL, SSL_R_TOO_MANY_KEY_UPDATES);
    fail();
  }
  // The peer provokes answers and reads none.
  if (output_.size() > kBatchBytes) error_ = boost::asio::error::no_buffer_space;
  return filled;
}

// It encrypts from where the pieces lie, into one buffer that stays in the cache.
TlsSession::Sealed TlsSession::seal(std::span<const std::string_view> pieces) {
  thread_local std::vector<char> buffer;
  buffer.resize(
      std::max(buffer.size(), output_.size() + kBatchBytes / kRecordBytes * (kRecordBytes + kRecordSlack)));
  char* const wire = buffer.data();
  size_t filled = output_.empty() ? 0 : std::exchange(output_, {}).copy(wire, buffer.size());
  filled += records_.seal_alert(wire + filled);
  size_t plain = 0;
  for (std::string_view rest; plain < kBatchBytes;) {
    absl::InlinedVector<std::string_view, 8> parts;
    size_t size = 0;
    while (size < kRecordBytes && !(rest.empty() && pieces.empty())) {
      if (rest.empty()) rest = std::exchange(pieces, pieces.subspan(1)).front();
      if (rest.empty()) continue;
      size += parts.emplace_back(rest.substr(0, kRecordBytes - size)).size();
      rest.remove_prefix(parts.back().size());
    }
    if (size == 0) break;
    const size_t sealed = ssl_ ? seal_by_openssl(wire + filled, parts) : records_.seal(wire + filled, parts);
    if (sealed == 0) break;
    std::shift_right(recent_.begin(), recent_.end(), 1);
    recent_.front() = {static_cast<uint16_t>(size), static_cast<uint16_t>(sealed)};
    filled += sealed;
    plain += size;
  }
  records_.idle.earn(plain);
  return {{wire, filled}, plain};
}

size_t TlsSession::seal_by_openssl(char* into, std::span<const std::string_view> pieces) {
  thread_local std::string gathered;
  thread_local std::string sealed;
  gathered.clear();
  sealed.clear();
  if (pieces.size() > 1) std::ranges::for_each(pieces, [](std::string_view piece) { gathered += piece; });
  const std::string_view plain = pieces.size() > 1 ? gathered : pieces.front();
  sink = &sealed;
  if (SSL_write(handle(), plain.data(), static_cast<int>(plain.size())) > 0 &&
      sealed.size() <= kRecordBytes + kRecordSlack)
    return sealed.copy(into, sealed.size());
  fail();
  return 0;
}

void TlsSession::close() {
  if (!ssl_) return records_.close();
  sink = &output_;
  if (SSL_shutdown(handle()) < 0) ERR_clear_error();
}

size_t TlsSession::plain_bytes(size_t wire_bytes) const {
  size_t plain = 0;
  for (const Record& record : recent_) {
    const size_t part = std::min<size_t>(wire_bytes, record.wire);
    plain += std::min<size_t>(part, record.plain);
    wire_bytes -= part;
  }
  return plain + wire_bytes;
}

void TlsSession::fail() {
  const auto code = static_cast<int>(ERR_peek_last_error());
  ERR_clear_error();
  error_ = code == 0 ? boost::system::error_code(boost::asio::error::eof)
                     : boost::system::error_code(code, boost::asio::error::get_ssl_category());
}

}  // namespace duelcast::net
