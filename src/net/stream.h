#pragma once

#include <boost/asio/ip/tcp.hpp>
#include <boost/asio/ssl/stream.hpp>
#include <optional>
#include <utility>

#include "net/tls.h"

namespace duelcast::net {

namespace asio = boost::asio;
using Endpoint = asio::ip::tcp::endpoint;
using ErrorCode = boost::system::error_code;

// A TCP connection, with TLS if it is given a context. Asio's and Beast's algorithms take it as a stream.
struct Stream {
  using executor_type = asio::any_io_executor;

  Stream(asio::ip::tcp::socket opened, const TlsContext& context) : socket(std::move(opened)) {
    if (context) tls.emplace(socket, *context);
  }
  Stream(const Stream&) = delete;
  Stream& operator=(const Stream&) = delete;

  executor_type get_executor() { return socket.get_executor(); }

  template <class Buffers, class Token>
  auto async_read_some(const Buffers& buffers, Token&& token) {
    if (tls) return tls->async_read_some(buffers, std::forward<Token>(token));
    return socket.async_read_some(buffers, std::forward<Token>(token));
  }

  template <class Buffers, class Token>
  auto async_write_some(const Buffers& buffers, Token&& token) {
    if (tls) return tls->async_write_some(buffers, std::forward<Token>(token));
    return socket.async_write_some(buffers, std::forward<Token>(token));
  }

  bool is_open() const { return socket.is_open(); }
  void close() {
    ErrorCode ignored;
    socket.close(ignored);
  }

  asio::ip::tcp::socket socket;
  std::optional<asio::ssl::stream<asio::ip::tcp::socket&>> tls;
};

using StreamPtr = std::shared_ptr<Stream>;

// Ends a coroutine so that a bug in it stops the process, where `detached` would hide it.
inline void rethrow(const std::exception_ptr& failure) {
  if (failure) std::rethrow_exception(failure);
}

}  // namespace duelcast::net
