#include "runtime/net/async_socket.h"

#include <boost/asio/use_awaitable.hpp>

namespace duelcast::net {

asio::awaitable<void> AsyncSocket::start_tls(asio::ssl::context& with, TlsSession::Side side,
                                             std::string host) {
  TlsSession& session = tls.emplace(with.native_handle(), side);
  if (!host.empty()) expect_host(session.handle(), host);
  wire_ = std::make_unique_for_overwrite<char[]>(kWireBytes);
  session.open({});
  for (;;) {
    unsent_ = session.seal({}).wire;
    co_await asio::async_write(socket, asio::buffer(unsent_), asio::use_awaitable);
    if (session.error()) throw boost::system::system_error(session.error());
    if (session.established()) co_return;
    const size_t bytes = co_await socket.async_read_some(room(kWireBytes), asio::use_awaitable);
    unread_ += open(bytes);
  }
}

std::string_view AsyncSocket::open(size_t bytes) {
  if (bytes == 0 || !tls) return {};
  const std::span<char> plain = tls->open({wire_.get(), bytes});
  return {plain.data(), plain.size()};
}

}  // namespace duelcast::net
