#include "runtime/net/http_connection.h"

#include <boost/asio/connect.hpp>
#include <boost/asio/use_awaitable.hpp>
#include <boost/beast/http/read.hpp>
#include <boost/beast/http/write.hpp>

namespace duelcast::net {

asio::awaitable<void> HttpConnection::open(const std::vector<Endpoint>& endpoints, asio::ssl::context* tls,
                                           const std::string& host) {
  co_await asio::async_connect(stream_.socket, endpoints, asio::use_awaitable);
  stream_.socket.set_option(asio::ip::tcp::no_delay(true));
  if (tls == nullptr) co_return;
  co_await stream_.start_tls(*tls, TlsSession::Side::client, host);
}

asio::awaitable<Response> HttpConnection::exchange(const Request& request, size_t most_body_bytes) {
  namespace beast = boost::beast;
  // Beast reads only as much as the buffer has room for, which is 512 bytes unless it is given more.
  buffer_.reserve(32 << 10);
  co_await beast::http::async_write(stream_, request, asio::use_awaitable);
  for (;;) {
    beast::http::response_parser<beast::http::string_body> parser;
    parser.header_limit(64 << 10);
    parser.body_limit(most_body_bytes == 0 ? UINT64_MAX : most_body_bytes);
    parser.skip(most_body_bytes == 0);
    co_await beast::http::async_read(stream_, buffer_, parser, asio::use_awaitable);
    if (parser.get().result_int() >= 200) co_return parser.release();
  }
}

}  // namespace duelcast::net
