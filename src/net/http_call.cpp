#include "net/http_call.h"

#include <boost/asio/co_spawn.hpp>
#include <boost/asio/connect.hpp>
#include <boost/asio/ssl/host_name_verification.hpp>
#include <boost/asio/steady_timer.hpp>
#include <boost/asio/use_awaitable.hpp>
#include <boost/beast/core/flat_buffer.hpp>
#include <boost/beast/http/read.hpp>
#include <boost/beast/http/string_body.hpp>
#include <boost/beast/http/write.hpp>
#include <boost/url/url.hpp>

#include "net/stream.h"

namespace duelcast {
namespace {

namespace asio = boost::asio;
namespace http = boost::beast::http;

constexpr size_t kCallsAtOnce = 256;

class Exchange : public std::enable_shared_from_this<Exchange> {
 public:
  Exchange(asio::io_context& io, HttpCall call, Reply<HttpAnswer> reply)
      : call_(std::move(call)),
        url_(call_.url),
        reply_(std::move(reply)),
        stream_(asio::ip::tcp::socket(io), url_.scheme() == "https" ? call_.tls : nullptr),
        deadline_(io, call_.limit) {
    invariant(stream_.tls || url_.scheme() != "https", "an https call has a TLS context");
  }

  void start() {
    deadline_.async_wait([self = shared_from_this()](net::ErrorCode) {
      self->finish(Error{Code::timeout, "no answer in time"});
    });
    asio::co_spawn(deadline_.get_executor(), run(shared_from_this()), net::rethrow);
  }

 private:
  asio::awaitable<void> run([[maybe_unused]] std::shared_ptr<Exchange> keep_alive) {
    try {
      co_await connect();
      const http::request<http::string_body> request = make_request();
      co_await http::async_write(stream_, request, asio::use_awaitable);
      boost::beast::flat_buffer buffer;
      http::response<http::string_body> response;
      co_await http::async_read(stream_, buffer, response, asio::use_awaitable);
      finish(HttpAnswer{response.result_int(), std::move(response.body())});
    } catch (const boost::system::system_error& error) {
      finish(Error{Code::unavailable, error.code().message()});
    }
  }

  asio::awaitable<void> connect() {
    const std::string host = url_.host_address();
    const std::string service = url_.has_port() ? url_.port() : stream_.tls ? "443" : "80";
    asio::ip::tcp::resolver resolver(stream_.get_executor());
    const auto endpoints = co_await resolver.async_resolve(
        host, service, asio::ip::tcp::resolver::numeric_service, asio::use_awaitable);
    if (!reply_) throw boost::system::system_error(asio::error::timed_out);
    co_await asio::async_connect(stream_.socket, endpoints, asio::use_awaitable);
    if (!stream_.tls) co_return;
    if (url_.host_type() == boost::urls::host_type::name) {
      SSL_set_tlsext_host_name(stream_.tls->native_handle(), host.c_str());
    }
    stream_.tls->set_verify_callback(asio::ssl::host_name_verification(host));
    co_await stream_.tls->async_handshake(asio::ssl::stream_base::client, asio::use_awaitable);
  }

  http::request<http::string_body> make_request() const {
    const std::string target = (url_.encoded_path().empty() ? "/" : "") + std::string(url_.encoded_target());
    http::request<http::string_body> request(call_.body ? http::verb::post : http::verb::get, target, 11);
    request.set(http::field::host, std::string(url_.encoded_host_and_port()));
    request.keep_alive(false);
    for (const auto& [name, value] : call_.headers) request.set(name, value);
    request.body() = call_.body.value_or("");
    request.prepare_payload();
    return request;
  }

  void finish(Result<HttpAnswer> result) {
    if (!reply_) return;
    stream_.close();
    deadline_.cancel();
    std::exchange(reply_, nullptr)(std::move(result));
  }

  HttpCall call_;
  boost::urls::url url_;
  Reply<HttpAnswer> reply_;
  net::Stream stream_;
  asio::steady_timer deadline_;
};

}  // namespace

void call_http(asio::io_context& io, HttpCall call, Reply<HttpAnswer> reply) {
  std::make_shared<Exchange>(io, std::move(call), std::move(reply))->start();
}

std::vector<Result<HttpAnswer>> call_http(const std::vector<HttpCall>& calls) {
  asio::io_context io;
  std::vector<Result<HttpAnswer>> answers(calls.size());
  size_t started = 0;
  std::function<void()> start_next = [&] {
    if (started == calls.size()) return;
    const size_t place = started++;
    call_http(io, calls[place], [&, place](Result<HttpAnswer> answer) {
      answers[place] = std::move(answer);
      start_next();
    });
  };
  for (size_t i = 0; i < kCallsAtOnce; ++i) start_next();
  io.run();
  return answers;
}

}  // namespace duelcast
