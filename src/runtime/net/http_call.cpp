#include "runtime/net/http_call.h"

#include <absl/strings/escaping.h>

#include <boost/asio/co_spawn.hpp>
#include <boost/asio/steady_timer.hpp>
#include <boost/asio/use_awaitable.hpp>
#include <map>

#include "base/http_url.h"
#include "runtime/net/http_connection.h"

namespace duelcast {
namespace {

namespace asio = boost::asio;
namespace http = boost::beast::http;

constexpr size_t kCallsAtOnce = 256;
constexpr size_t kMostAnswerBytes = 8 << 20;

// Asio looks up one name at a time. Calls share a look-up that is under way, or a slow name server would have
// each wait for all before it.
class LookUps : public asio::execution_context::service {
 public:
  using Found = std::function<void(net::ErrorCode, std::vector<net::Endpoint>)>;
  static inline asio::execution_context::id id;

  explicit LookUps(asio::io_context& io) : service(io), resolver_(io) {}

  // The addresses come sorted, so that their order is the same each time.
  void find(const std::string& host, const std::string& port, Found found) {
    std::vector<Found>& waiting = waiting_[{host, port}];
    waiting.push_back(std::move(found));
    if (waiting.size() > 1) return;
    resolver_.async_resolve(host, port, asio::ip::tcp::resolver::numeric_service,
                            [this, host, port](net::ErrorCode error, const auto& entries) {
                              std::vector<net::Endpoint> endpoints(entries.begin(), entries.end());
                              std::sort(endpoints.begin(), endpoints.end());
                              const auto entry = waiting_.extract({host, port});
                              for (const Found& each : entry.mapped()) each(error, endpoints);
                            });
  }

 private:
  void shutdown() override { waiting_.clear(); }

  asio::ip::tcp::resolver resolver_;
  std::map<std::pair<std::string, std::string>, std::vector<Found>> waiting_;
};

class Exchange : public std::enable_shared_from_this<Exchange> {
 public:
  Exchange(asio::io_context& io, HttpCall call, Reply<HttpAnswer> reply)
      : call_(std::move(call)),
        url_(parse_http_url(call_.url).value()),
        reply_(std::move(reply)),
        connection_(io),
        deadline_(io) {
    invariant(call_.tls || !secure(), "an https call has a TLS context");
  }

  void start(LookUps& look_ups) {
    const std::string port = url_.has_port() ? url_.port() : secure() ? "443" : "80";
    look_ups.find(url_.host_address(), port, std::bind_front(&Exchange::dial, shared_from_this()));
  }

 private:
  void dial(net::ErrorCode error, std::vector<net::Endpoint> endpoints) {
    if (error || endpoints.empty()) return finish(Error{Code::unavailable, error.message()});
    endpoints_ = std::move(endpoints);
    const auto first = static_cast<ptrdiff_t>(call_.first_address % endpoints_.size());
    std::ranges::rotate(endpoints_, endpoints_.begin() + first);
    deadline_.expires_after(call_.limit);
    deadline_.async_wait([self = shared_from_this()](net::ErrorCode) {
      self->finish(Error{Code::timeout, "no answer in time"});
    });
    asio::co_spawn(deadline_.get_executor(), run(shared_from_this()), net::rethrow);
  }

  asio::awaitable<void> run([[maybe_unused]] std::shared_ptr<Exchange> keep_alive) {
    try {
      const std::string host = url_.host_address();
      co_await connection_.open(endpoints_, secure() ? call_.tls.get() : nullptr, host);
      const net::Request request = make_request();
      const size_t most_bytes = call_.status_only ? 0 : kMostAnswerBytes;
      net::Response response = co_await connection_.exchange(request, most_bytes);
      finish(HttpAnswer{response.result_int(), std::move(response.body())});
    } catch (const boost::system::system_error& error) {
      finish(Error{Code::unavailable, error.code().message()});
    }
  }

  bool secure() const { return url_.scheme() == "https"; }

  net::Request make_request() const {
    const std::string target = (url_.encoded_path().empty() ? "/" : "") + std::string(url_.encoded_target());
    net::Request request(call_.body ? http::verb::post : http::verb::get, target, 11);
    request.set(http::field::host, std::string(url_.encoded_host_and_port()));
    request.set(http::field::user_agent, "duelcast/" DUELCAST_VERSION);
    if (url_.has_userinfo()) {
      request.set(http::field::authorization,
                  "Basic " + absl::Base64Escape(url_.user() + ":" + url_.password()));
    }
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
  std::vector<net::Endpoint> endpoints_;
  net::HttpConnection connection_;
  asio::steady_timer deadline_;
};

}  // namespace

void call_http(asio::io_context& io, HttpCall call, Reply<HttpAnswer> reply) {
  std::make_shared<Exchange>(io, std::move(call), std::move(reply))->start(asio::use_service<LookUps>(io));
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
