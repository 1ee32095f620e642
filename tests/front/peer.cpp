#include "front/peer.h"

#include <fmt/format.h>
#include <openssl/err.h>
#include <openssl/ssl.h>

#include <boost/beast/http/parser.hpp>

#include "contracts/protocol/frame.h"

namespace duelcast::test {

using boost::asio::ip::tcp;
namespace beast = boost::beast;

void Loop::turn() {
  io.restart();
  if (io.poll() == 0) io.run_one_for(50us);
  tick();
}

void Loop::until(const std::function<bool()>& condition) {
  const auto limit = std::chrono::steady_clock::now() + 60s;
  while (!condition()) {
    if (std::chrono::steady_clock::now() > limit) throw std::runtime_error("waited in vain");
    turn();
  }
}

std::string client_frame(std::string_view payload, uint8_t first_byte) {
  constexpr std::string_view kMask = "\x37\xfa\x21\x3d";
  std::string frame;
  protocol::append_frame(frame, payload);
  const size_t header = frame.size() - payload.size();
  frame[0] = static_cast<char>(first_byte);
  frame[1] |= '\x80';
  for (size_t at = 0; at < payload.size(); ++at) frame[header + at] ^= kMask[at % 4];
  return frame.insert(header, kMask);
}

std::string request_text(std::string_view method, std::string_view target, std::string_view bearer,
                         std::string_view body) {
  return fmt::format("{} {} HTTP/1.1\r\nHost: test\r\n{}Content-Length: {}\r\n\r\n{}", method, target,
                     bearer.empty() ? "" : fmt::format("Authorization: Bearer {}\r\n", bearer), body.size(),
                     body);
}

// The key is the example of RFC 6455.
std::string handshake_text(std::string_view target) {
  return fmt::format(
      "GET {} HTTP/1.1\r\nHost: test\r\nUpgrade: websocket\r\nConnection: keep-alive, Upgrade\r\n"
      "Sec-WebSocket-Key: dGhlIHNhbXBsZSBub25jZQ==\r\nSec-WebSocket-Version: 13\r\n\r\n",
      target);
}

Peer::Peer(Loop& loop, const tcp::endpoint& server, bool tls, const boost::asio::ip::address& from)
    : loop_(loop) {
  tcp::socket socket(loop.io, server.protocol());
  if (!from.is_unspecified()) socket.bind({from, 0});
  // Fixed buffers, so that a peer that does not read soon fills them.
  socket.set_option(tcp::socket::receive_buffer_size(128 * 1024));
  socket.set_option(tcp::socket::send_buffer_size(128 * 1024));
  socket.set_option(tcp::no_delay(true));
  socket.connect(server);
  socket.non_blocking(true);
  stream_.reset(BIO_new_socket(socket.release(), BIO_CLOSE));
  if (!tls) return;
  const std::unique_ptr<SSL_CTX, decltype(&SSL_CTX_free)> context(SSL_CTX_new(TLS_client_method()),
                                                                  SSL_CTX_free);
  SSL_CTX_set_mode(context.get(), SSL_MODE_ENABLE_PARTIAL_WRITE | SSL_MODE_ACCEPT_MOVING_WRITE_BUFFER);
  stream_.reset(BIO_push(BIO_new_ssl(context.get(), 1), stream_.release()));
}

size_t Peer::offer(std::string_view bytes) {
  ERR_clear_error();
  const int written = BIO_write(stream_.get(), bytes.data(), static_cast<int>(bytes.size()));
  if (written <= 0 && !BIO_should_retry(stream_.get())) throw std::runtime_error("the connection has ended");
  return std::max(written, 0);
}

void Peer::send(std::string_view bytes) {
  loop_.until([&] {
    if (!bytes.empty()) bytes.remove_prefix(offer(bytes));
    return bytes.empty();
  });
}

void Peer::stop_sending() { ::shutdown(static_cast<int>(BIO_get_fd(stream_.get(), nullptr)), SHUT_WR); }

Response Peer::response(bool to_head) {
  beast::http::response_parser<beast::http::string_body> parser;
  parser.body_limit(1U << 30U);
  parser.skip(to_head);
  while (!parser.is_done()) {
    boost::system::error_code error = beast::http::error::need_more;
    if (!input_.empty()) input_.erase(0, parser.put(boost::asio::buffer(input_), error));
    if (error == beast::http::error::need_more) {
      read_more();
    } else if (error) {
      throw boost::system::system_error(error);
    }
  }
  return parser.release();
}

Response Peer::call(std::string_view request) {
  send(request);
  return response(request.starts_with("HEAD"));
}

Received Peer::message() {
  for (;; read_more()) {
    std::span<char> unread(input_);
    std::optional<Received> received;
    if (const auto next = frames_.next(unread, 1U << 30U))
      received = {next->opcode, std::string(next->payload)};
    input_.erase(0, input_.size() - unread.size());
    if (received) return std::move(*received);
  }
}

std::string Peer::rest() {
  loop_.until([this] { return !pull() && ended_; });
  return std::exchange(input_, {});
}

uint32_t Peer::packets_received() const {
  // The C library's tcp_info ends before this field of the kernel's.
  constexpr size_t kDataSegmentsIn = 152 / sizeof(uint32_t);
  std::array<uint32_t, kDataSegmentsIn + 1> info{};
  socklen_t size = sizeof info;
  getsockopt(static_cast<int>(BIO_get_fd(stream_.get(), nullptr)), IPPROTO_TCP, TCP_INFO, info.data(), &size);
  return info.back();
}

SSL* Peer::session() const {
  SSL* tls = nullptr;
  BIO_get_ssl(stream_.get(), &tls);
  return tls;
}

std::string Peer::server_name() const {
  std::array<char, 100> name{};
  return X509_NAME_oneline(X509_get_subject_name(SSL_get0_peer_certificate(session())), name.data(),
                           name.size());
}

void Peer::read_more() {
  loop_.until([this] {
    if (ended_) throw std::runtime_error("the connection has ended");
    return pull();
  });
}

bool Peer::pull() {
  std::array<char, 64 * 1024> buffer;
  // Otherwise another peer's error would count as this one's.
  ERR_clear_error();
  const int size = BIO_read(stream_.get(), buffer.data(), buffer.size());
  if (size > 0) input_.append(buffer.data(), size);
  ended_ = size <= 0 && !BIO_should_retry(stream_.get());
  return size > 0;
}

}  // namespace duelcast::test
