#include "runtime/net/tls_session.h"

#include <openssl/err.h>
#include <openssl/ssl.h>

#include <algorithm>
#include <boost/asio/error.hpp>
#include <boost/asio/ssl/error.hpp>
#include <vector>

#include "base/error.h"

namespace duelcast::net {
namespace {

constexpr size_t kRecordBytes = SSL3_RT_MAX_PLAIN_LENGTH;
// A whole segment of the usual top rung. A full socket leaves its owner with up to this much.
constexpr size_t kBatchBytes = 8 * kRecordBytes;

// Where OpenSSL reads and writes during one call.
thread_local std::string_view source;
thread_local std::string* sink = nullptr;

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

}  // namespace

TlsSession::TlsSession(SSL_CTX* context, Side side) : ssl_(SSL_new(context), SSL_free) {
  BIO* bio = new_bio();
  invariant(ssl_ && bio != nullptr, "there is memory for a TLS connection");
  SSL_set_bio(handle(), bio, bio);
  SSL_set_mode(handle(), SSL_MODE_RELEASE_BUFFERS);
  side == Side::client ? SSL_set_connect_state(handle()) : SSL_set_accept_state(handle());
}

std::span<char> TlsSession::open(std::string_view wire) {
  thread_local std::vector<char> plain;
  // Earlier bytes may have begun a record.
  plain.resize(std::max(plain.size(), wire.size() + 2 * kRecordBytes));
  source = wire;
  sink = &output_;
  size_t filled = 0;
  while (!error_) {
    size_t more = 0;
    if (SSL_read_ex(handle(), plain.data() + filled, plain.size() - filled, &more) != 1) {
      if (!SSL_want_read(handle())) fail();
      break;
    }
    filled += more;
    if (source.empty()) break;
  }
  source = {};
  // The peer provokes answers and reads none.
  if (output_.size() > kBatchBytes) error_ = boost::asio::error::no_buffer_space;
  return std::span(plain).first(filled);
}

TlsSession::Sealed TlsSession::seal(std::span<const std::string_view> pieces) {
  thread_local std::string wire;
  thread_local std::string gathered;
  wire.clear();
  wire += std::exchange(output_, {});
  gathered.clear();
  sink = &wire;
  size_t plain = 0;
  for (const std::string_view& piece : pieces) {
    for (std::string_view rest = piece; !rest.empty() && plain < kBatchBytes;) {
      const std::string_view part = rest.substr(0, kRecordBytes - gathered.size());
      rest.remove_prefix(part.size());
      const bool ends_record = gathered.size() + part.size() == kRecordBytes || &piece == &pieces.back();
      if (!ends_record || !gathered.empty()) gathered += part;
      if (!ends_record) break;
      const std::string_view record = gathered.empty() ? part : gathered;
      if (!seal_record(record)) return {wire, plain};
      plain += record.size();
      gathered.clear();
    }
  }
  // The last piece was empty.
  if (!gathered.empty() && seal_record(gathered)) plain += gathered.size();
  return {wire, plain};
}

bool TlsSession::seal_record(std::string_view plain) {
  const size_t before = sink->size();
  if (SSL_write(handle(), plain.data(), static_cast<int>(plain.size())) <= 0) {
    fail();
    return false;
  }
  std::shift_right(recent_.begin(), recent_.end(), 1);
  recent_.front() = {static_cast<uint16_t>(plain.size()), static_cast<uint16_t>(sink->size() - before)};
  return true;
}

void TlsSession::close() {
  sink = &output_;
  if (SSL_shutdown(handle()) < 0) ERR_clear_error();
}

bool TlsSession::established() const { return SSL_is_init_finished(handle()) == 1; }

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
