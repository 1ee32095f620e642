#include "runtime/net/http_call.h"

#include <boost/asio/co_spawn.hpp>
#include <boost/asio/steady_timer.hpp>
#include <boost/asio/use_awaitable.hpp>
#include <boost/url/url.hpp>

#include "runtime/net/http_connection.h"

namespace duelcast {
namespace {

namespace asio = boost::asio;
namespace http = boost::beast::http;

constexpr size_t kCallsAtOnce = 256;
constexpr size_t kMostAnswerBytes = 8 << 20;

class Exchange : public std::enable_shared_from_this<Exchange> {
 public:
  Exchange(asio::io_context& io, HttpCall call, Reply<HttpAnswer> reply)
      : call_(std::move(call)),
        url_(call_.url),
        reply_(std::move(reply)),
        connection_(io),
        deadline_(io, call_.limit) {
    invariant(call_.tls || !secure(), "an https call has a TLS context");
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
      const net::Request request = make_request();
      net::Response response = co_await connection_.exchange(request, kMostAnswerBytes);
      finish(HttpAnswer{response.result_int(), std::move(response.body())});
    } catch (const boost::system::system_error& error) {
      finish(Error{Code::unavailable, error.code().message()});
    }
  }

  bool secure() const { return url_.scheme() == "https"; }

  asio::awaitable<void> connect() {
    const std::string host = url_.host_address();
    const std::string service = url_.has_port() ? url_.port() : secure() ? "443" : "80";
    asio::ip::tcp::resolver resolver(deadline_.get_executor());
    const auto found = co_await resolver.async_resolve(
        host, service, asio::ip::tcp::resolver::numeric_service, asio::use_awaitable);
    if (!reply_) throw boost::system::system_error(asio::error::timed_out);
    const std::vector<net::Endpoint> endpoints(found.begin(), found.end());
    co_await connection_.open(endpoints, secure() ? call_.tls.get() : nullptr, host);
  }

  net::Request make_request() const {
    const std::string target = (url_.encoded_path().empty() ? "/" : "") + std::string(url_.encoded_target());
    net::Request request(call_.body ? http::verb::post : http::verb::get, target, 11);
    request.set(http::field::host, std::string(url_.encoded_host_and_port()));
    request.keep_alive(false);
    for (const auto& [name, value] : call_.headers) request.set(name, value);
    request.body() = call_.body.value_or("");
    request.prepare_payload();
    return request;
  }

  void finish(Result<HttpAnswer> result) {
    if (!reply_) return;
    connection_.close();
    deadline_.cancel();
    std::exchange(reply_, nullptr)(std::move(result));
  }

  HttpCall call_;
  boost::urls::url url_;
  Reply<HttpAnswer> reply_;
  net::HttpConnection connection_;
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
