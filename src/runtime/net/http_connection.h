// The client's end of an HTTP or HTTPS connection.
#pragma once

#include <boost/asio/awaitable.hpp>
#include <boost/beast/core/flat_buffer.hpp>
#include <boost/beast/http/message.hpp>
#include <boost/beast/http/string_body.hpp>

#include "runtime/net/async_socket.h"

namespace duelcast::net {

using Request = boost::beast::http::request<boost::beast::http::string_body>;
using Response = boost::beast::http::response<boost::beast::http::string_body>;

// A step throws system_error if it fails, or if `close` is called meanwhile.
class HttpConnection {
 public:
  explicit HttpConnection(asio::io_context& io) : stream_(asio::ip::tcp::socket(io), nullptr) {}

  // Tries the endpoints in turn. With `tls`, the certificate must be for `host`.
  asio::awaitable<void> open(const std::vector<Endpoint>& endpoints, asio::ssl::context* tls,
                             const std::string& host);
  // Gives the final response. With a limit of 0 its body is not awaited, and the connection is of no more
  // use.
  asio::awaitable<Response> exchange(const Request& request, size_t most_body_bytes);
  void close() { stream_.close(); }

 private:
  AsyncSocket stream_;
  boost::beast::flat_buffer buffer_;
};

}  // namespace duelcast::net
