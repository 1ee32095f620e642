#include "client/net/polled_socket.h"

#include <netinet/tcp.h>
#include <openssl/err.h>
#include <openssl/x509v3.h>

#include "runtime/net/tls.h"

namespace duelcast::client {
namespace {

// Linux tries every even port before any odd one, so that connecting takes milliseconds once half are in use.
// From 6.8 it does not for a socket with a range of its own. The machine's range still bounds that one.
constexpr int kLocalPortRange = 51;
constexpr int kAllPorts = static_cast<int>(0xffff'0001);

// 127.255.0.1 and the addresses after it.
constexpr uint32_t kFirstSource = 0x7fff0001;
constexpr uint32_t kSources = 250;

void set_option(int descriptor, int level, int name, int value) {
  setsockopt(descriptor, level, name, &value, sizeof value);
}

void bind_source(int descriptor, uint32_t address) {
  const boost::asio::ip::tcp::endpoint source(boost::asio::ip::address_v4(address), 0);
  std::ignore = bind(descriptor, source.data(), source.size());
}

// OpenSSL spoils a connection's own session when that connection breaks.
PolledSocket::Ticket copy_of(const SSL_SESSION* session) {
  return {SSL_SESSION_dup(session), SSL_SESSION_free};
}

bool covers(X509* certificate, const std::string& host) {
  return X509_check_ip_asc(certificate, host.c_str(), 0) == 1 ||
         X509_check_host(certificate, host.data(), host.size(), 0, nullptr) == 1;
}

}  // namespace

PolledSocket::PolledSocket(const Address& address, boost::asio::ssl::context& tls, const Tuning& tuning)
    : descriptor_(
          socket(address.endpoint.protocol().family(), SOCK_STREAM | SOCK_NONBLOCK | SOCK_CLOEXEC, 0)) {
  if (descriptor_ < 0) return;
  set_option(descriptor_, IPPROTO_TCP, TCP_NODELAY, 1);
  if (tuning.receive_buffer != 0) set_option(descriptor_, SOL_SOCKET, SO_RCVBUF, tuning.receive_buffer);
  set_option(descriptor_, IPPROTO_IP, kLocalPortRange, kAllPorts);
  const auto ip = address.endpoint.address();
  if (tuning.source != 0) {
    bind_source(descriptor_, tuning.source);
  } else if (ip.is_v4() && (address.own || ip.is_loopback())) {
    set_option(descriptor_, IPPROTO_IP, IP_BIND_ADDRESS_NO_PORT, 1);
    bind_source(descriptor_, kFirstSource + tuning.spread % kSources);
  }
  // A failure shows in the first write.
  std::ignore = connect(descriptor_, address.endpoint.data(), address.endpoint.size());
  if (!address.tls) return;

  session_ = SSL_new(tls.native_handle());
  SSL_set_mode(session_, SSL_MODE_ENABLE_PARTIAL_WRITE | SSL_MODE_ACCEPT_MOVING_WRITE_BUFFER |
                             SSL_MODE_RELEASE_BUFFERS);
  SSL_set_read_ahead(session_, tuning.receive_buffer == 0 && tuning.source == 0);
  SSL_set_fd(session_, descriptor_);
  SSL_set_connect_state(session_);
  expect_host(session_, address.host);
  if (tuning.ticket && covers(SSL_SESSION_get0_peer(tuning.ticket.get()), address.host))
    SSL_set_session(session_, copy_of(tuning.ticket.get()).get());
}

PolledSocket::~PolledSocket() {
  SSL_free(session_);
  close(descriptor_);
}

std::optional<size_t> PolledSocket::read(std::span<char> into) {
  if (passage_) return passage_->read(into);
  const std::optional<size_t> size = outcome(session_ ? SSL_read(session_, into.data(), into.size())
                                                      : recv(descriptor_, into.data(), into.size(), 0));
  plain_bytes_ += size.value_or(0);
  return size;
}

bool PolledSocket::connected() const {
  boost::asio::ip::tcp::endpoint peer;
  socklen_t size = peer.capacity();
  return getpeername(descriptor_, peer.data(), &size) == 0;
}

uint16_t PolledSocket::local_port() const {
  boost::asio::ip::tcp::endpoint local;
  socklen_t size = local.capacity();
  getsockname(descriptor_, local.data(), &size);
  return local.port();
}

uint64_t PolledSocket::bytes_read() const {
  return session_ ? BIO_number_read(SSL_get_rbio(session_)) - SSL_pending(session_) : plain_bytes_;
}

std::optional<size_t> PolledSocket::write(std::string_view bytes) {
  if (passage_) {
    passage_->write(bytes);
    return bytes.size();
  }
  return outcome(session_ ? SSL_write(session_, bytes.data(), bytes.size())
                          : send(descriptor_, bytes.data(), bytes.size(), MSG_NOSIGNAL));
}

std::optional<size_t> PolledSocket::outcome(ssize_t result) const {
  if (result > 0) return result;
  if (!session_) return result < 0 && errno == EAGAIN ? std::optional<size_t>(0) : std::nullopt;
  const int error = SSL_get_error(session_, result);
  if (error == SSL_ERROR_WANT_READ || error == SSL_ERROR_WANT_WRITE) return 0;
  ERR_clear_error();
  return std::nullopt;
}

PolledSocket::Ticket PolledSocket::ticket() const {
  return session_ ? copy_of(SSL_get0_session(session_)) : nullptr;
}

std::optional<std::string> PolledSocket::certificate_problem() const {
  if (!session_ || SSL_get_verify_result(session_) == X509_V_OK) return std::nullopt;
  return X509_verify_cert_error_string(SSL_get_verify_result(session_));
}

}  // namespace duelcast::client
