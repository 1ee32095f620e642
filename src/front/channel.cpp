#include "front/channel.h"

#include <linux/sockios.h>
#include <linux/tcp.h>
#include <netinet/in.h>
#include <openssl/err.h>
#include <openssl/ssl.h>
#include <sys/ioctl.h>
#include <sys/sendfile.h>
#include <sys/socket.h>

#include <algorithm>
#include <array>

#include "base/error.h"
#include "base/hash.h"

namespace duelcast::front {
namespace {

// No two writes share a packet, which the trailers of edge/outlet.cpp rely on.
constexpr int kSendFlags = MSG_NOSIGNAL | MSG_EOR;

// OpenSSL's socket, with those flags.
const BIO_METHOD* socket_method() {
  static const BIO_METHOD* const method = [] {
    const BIO_METHOD* plain = BIO_s_socket();
    BIO_METHOD* made = BIO_meth_new(BIO_TYPE_SOCKET, "client socket");
    BIO_meth_set_create(made, BIO_meth_get_create(plain));
    BIO_meth_set_destroy(made, BIO_meth_get_destroy(plain));
    BIO_meth_set_ctrl(made, BIO_meth_get_ctrl(plain));
    BIO_meth_set_read(made, BIO_meth_get_read(plain));
    BIO_meth_set_write(made, [](BIO* bio, const char* bytes, int size) {
      const auto sent = static_cast<int>(::send(BIO_get_fd(bio, nullptr), bytes, size, kSendFlags));
      BIO_clear_retry_flags(bio);
      if (sent < 0 && errno == EAGAIN) BIO_set_retry_write(bio);
      return sent;
    });
    return made;
  }();
  return method;
}

ssize_t outcome(ssize_t result) {
  if (result > 0) return result;
  return result < 0 && (errno == EAGAIN || errno == EINTR) ? 0 : Channel::kEnded;
}

iovec piece(std::string_view bytes) { return {const_cast<char*>(bytes.data()), bytes.size()}; }

}  // namespace

struct Channel::Tls {
  // What the last `wire_bytes` carry. An edge compares this with what it sent, and would take TLS's 22 bytes
  // on a 3-byte message for a viewer that is behind.
  size_t plain_bytes(size_t wire_bytes) const {
    size_t plain = 0;
    for (const Record& record : recent) {
      const size_t part = std::min<size_t>(wire_bytes, record.wire);
      plain += std::min<size_t>(part, record.plain);
      wire_bytes -= part;
    }
    return plain + wire_bytes;
  }

  void note_record(size_t plain) {
    const uint64_t total = BIO_number_written(SSL_get_wbio(session.get()));
    const uint64_t wire = std::min<uint64_t>(total - std::exchange(noted, total), 0xffff);
    std::shift_right(recent.begin(), recent.end(), 1);
    recent.front() = {static_cast<uint16_t>(plain), static_cast<uint16_t>(wire)};
  }

  struct Record {
    uint16_t plain = 0;
    uint16_t wire = 0;
  };

  std::unique_ptr<SSL, decltype(&SSL_free)> session;
  // The newest first.
  std::array<Record, 32> recent{};
  uint64_t noted = 0;
};

Channel::Channel(Channel&&) noexcept = default;
Channel::~Channel() = default;

Channel::Channel(Descriptor socket, SSL_CTX* tls) : socket_(std::move(socket)) {
  if (tls == nullptr) return;
  tls_ = std::make_unique<Tls>(Tls{{SSL_new(tls), SSL_free}});
  BIO* bio = BIO_new(socket_method());
  invariant(tls_->session && bio != nullptr, "there is memory for a TLS connection");
  BIO_set_fd(bio, socket_.get(), BIO_NOCLOSE);
  SSL_set_bio(tls_->session.get(), bio, bio);
  SSL_set_mode(tls_->session.get(), SSL_MODE_ENABLE_PARTIAL_WRITE | SSL_MODE_ACCEPT_MOVING_WRITE_BUFFER |
                                        SSL_MODE_RELEASE_BUFFERS);
  SSL_set_accept_state(tls_->session.get());
}

ssize_t Channel::read(std::span<char> buffer) {
  if (!tls_) return outcome(::recv(socket_.get(), buffer.data(), buffer.size(), 0));
  ERR_clear_error();
  return tls_outcome(SSL_read(tls_->session.get(), buffer.data(), static_cast<int>(buffer.size())));
}

bool Channel::read_needs_room() const { return tls_ && SSL_want_write(tls_->session.get()); }

ssize_t Channel::write(std::string_view first, std::string_view second) {
  if (first.empty()) std::swap(first, second);
  if (first.empty()) return 0;
  if (tls_) {
    const ssize_t written = write_tls(first);
    if (written < std::ssize(first)) return written;
    const ssize_t more = write_tls(second);
    return more == kEnded ? kEnded : written + more;
  }
  if (second.empty()) return outcome(::send(socket_.get(), first.data(), first.size(), kSendFlags));
  std::array pieces = {piece(first), piece(second)};
  const msghdr message{.msg_iov = pieces.data(), .msg_iovlen = pieces.size()};
  return outcome(::sendmsg(socket_.get(), &message, kSendFlags));
}

ssize_t Channel::write_file(int file, size_t size) {
  off_t offset = 0;
  return outcome(::sendfile(socket_.get(), file, &offset, size));
}

void Channel::end_writing() {
  if (tls_) SSL_shutdown(tls_->session.get());
  tls_.reset();
  ::shutdown(socket_.get(), SHUT_WR);
}

size_t Channel::unacknowledged() const {
  int bytes = 0;
  ::ioctl(socket_.get(), SIOCOUTQ, &bytes);
  return tls_ ? tls_->plain_bytes(bytes) : bytes;
}

// BBR starts afresh when it is chosen anew.
void Channel::probe_speed(uint64_t most_bytes_per_s) const {
  ::setsockopt(socket_.get(), SOL_SOCKET, SO_MAX_PACING_RATE, &most_bytes_per_s, sizeof most_bytes_per_s);
  std::array<char, 16> name{};
  socklen_t size = name.size();
  ::getsockopt(socket_.get(), IPPROTO_TCP, TCP_CONGESTION, name.data(), &size);
  ::setsockopt(socket_.get(), IPPROTO_TCP, TCP_CONGESTION, "reno", 4);
  ::setsockopt(socket_.get(), IPPROTO_TCP, TCP_CONGESTION, name.data(), size);
}

uint8_t Channel::address_hash() const {
  // An IPv4 address fits in it, and has its port in the same place.
  sockaddr_in6 peer{};
  socklen_t size = sizeof peer;
  ::getpeername(socket_.get(), reinterpret_cast<sockaddr*>(&peer), &size);
  peer.sin6_port = 0;
  return hash64({reinterpret_cast<const char*>(&peer), sizeof peer});
}

// One system call, unless bytes are still on their way.
Flight Channel::flight() const {
  tcp_info info{};
  socklen_t size = sizeof info;
  ::getsockopt(socket_.get(), IPPROTO_TCP, TCP_INFO, &info, &size);
  const size_t unsent = info.tcpi_unacked == 0 && info.tcpi_notsent_bytes == 0 ? 0 : unacknowledged();
  // Packets may be small, so only those that are missing can be counted in full.
  const size_t missing =
      info.tcpi_notsent_bytes + size_t{info.tcpi_unacked - info.tcpi_sacked} * info.tcpi_snd_mss;
  return {unsent,
          info.tcpi_total_retrans,
          Duration(info.tcpi_busy_time),
          Duration(info.tcpi_min_rtt),
          unsent - std::min(unsent, missing),
          info.tcpi_data_segs_out};
}

ssize_t Channel::tls_outcome(int result) const {
  if (result > 0) return result;
  const int error = SSL_get_error(tls_->session.get(), result);
  return error == SSL_ERROR_WANT_READ || error == SSL_ERROR_WANT_WRITE ? 0 : kEnded;
}

ssize_t Channel::write_tls(std::string_view bytes) {
  ssize_t written = 0;
  while (written < std::ssize(bytes)) {
    ERR_clear_error();
    const std::string_view rest = bytes.substr(written);
    const ssize_t more =
        tls_outcome(SSL_write(tls_->session.get(), rest.data(), static_cast<int>(rest.size())));
    if (more == kEnded) return kEnded;
    if (more == 0) break;
    tls_->note_record(more);
    written += more;
  }
  return written;
}

}  // namespace duelcast::front
