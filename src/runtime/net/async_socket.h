#pragma once

#include <boost/asio/awaitable.hpp>
#include <boost/asio/compose.hpp>
#include <boost/asio/ip/tcp.hpp>
#include <boost/asio/write.hpp>
#include <optional>
#include <utility>

#include "runtime/net/tls.h"
#include "runtime/net/tls_session.h"

namespace duelcast::net {

namespace asio = boost::asio;
using Endpoint = asio::ip::tcp::endpoint;
using ErrorCode = boost::system::error_code;

// A TCP connection, with TLS once `start_tls` has ended. Asio's and Beast's algorithms take it as a stream.
class AsyncSocket {
 public:
  using executor_type = asio::any_io_executor;

  AsyncSocket(asio::ip::tcp::socket opened, TlsContext context)
      : socket(std::move(opened)), context(std::move(context)) {}
  AsyncSocket(const AsyncSocket&) = delete;
  AsyncSocket& operator=(const AsyncSocket&) = delete;

  executor_type get_executor() { return socket.get_executor(); }

  // With `host`, the peer's certificate must be for it. Throws system_error.
  asio::awaitable<void> start_tls(asio::ssl::context& with, TlsSession::Side side, std::string host = {});

  template <class Buffers, class Token>
  auto async_read_some(const Buffers& buffers, Token&& token) {
    if (!tls) return socket.async_read_some(buffers, std::forward<Token>(token));
    auto step = [this, buffers, started = false](auto& self, ErrorCode error = {}, size_t bytes = 0) mutable {
      const bool first = !std::exchange(started, true);
      if (error) return self.complete(error, 0);
      const std::string_view fresh = open(bytes);
      const bool ready = !fresh.empty() || !unread_.empty() || tls->error();
      // An empty read completes at once, but not from within this call.
      if (first || !ready) return socket.async_read_some(room(ready ? 0 : kWireBytes), std::move(self));
      const std::string_view plain = unread_.empty() ? fresh : unread_;
      const size_t taken = asio::buffer_copy(buffers, asio::buffer(plain));
      const ErrorCode outcome = plain.empty() ? tls->error() : ErrorCode();
      unread_ = std::string(plain.substr(taken));
      self.complete(outcome, taken);
    };
    return asio::async_compose<Token, void(ErrorCode, size_t)>(std::move(step), token, socket);
  }

  template <class Buffers, class Token>
  auto async_write_some(const Buffers& buffers, Token&& token) {
    if (!tls) return socket.async_write_some(buffers, std::forward<Token>(token));
    std::string plain(asio::buffer_size(buffers), 0);
    asio::buffer_copy(asio::buffer(plain), buffers);
    const TlsSession::Sealed sealed = tls->seal(std::array{std::string_view(plain)});
    unsent_ = sealed.wire;
    auto step = [this, taken = sealed.plain, started = false](auto& self, ErrorCode error = {},
                                                              size_t /*bytes*/ = 0) mutable {
      if (!std::exchange(started, true))
        return asio::async_write(socket, asio::buffer(unsent_), std::move(self));
      self.complete(error || taken > 0 ? error : tls->error(), error ? 0 : taken);
    };
    return asio::async_compose<Token, void(ErrorCode, size_t)>(std::move(step), token, socket);
  }

  bool is_open() const { return socket.is_open(); }
  void close() {
    ErrorCode ignored;
    socket.close(ignored);
  }

  asio::ip::tcp::socket socket;
  // What a link is to use, if the fleet has TLS.
  TlsContext context;
  std::optional<TlsSession> tls;

 private:
  static constexpr size_t kWireBytes = size_t{64} << 10U;

  asio::mutable_buffer room(size_t bytes) { return {wire_.get(), bytes}; }
  // What that many bytes in `wire_` carry.
  std::string_view open(size_t bytes);

  std::unique_ptr<char[]> wire_;
  std::string unread_;
  std::string unsent_;
};

using StreamPtr = std::shared_ptr<AsyncSocket>;

// Ends a coroutine so that a bug in it stops the process, where `detached` would hide it.
inline void rethrow(const std::exception_ptr& failure) {
  if (failure) std::rethrow_exception(failure);
}

}  // namespace duelcast::net
