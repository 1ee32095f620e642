#include "runtime/net/http_call.h"

#include <absl/strings/escaping.h>

#include <boost/asio/co_spawn.hpp>
#include <boost/asio/executor_work_guard.hpp>
#include <boost/asio/post.hpp>
#include <boost/asio/steady_timer.hpp>
#include <boost/asio/use_awaitable.hpp>
#include <map>
#include <mutex>
#include <thread>

#include "base/http_url.h"
#include "runtime/net/http_connection.h"

namespace duelcast {
namespace {

namespace asio = boost::asio;
namespace beast = boost::beast;

constexpr size_t kCallsAtOnce = 256;
constexpr size_t kMostAnswerBytes = 8 << 20;

// A look-up cannot be cancelled, so each has a thread that nobody waits for, not even the process's exit.
// Calls share one that is under way.
class LookUps : public asio::execution_context::service {
 public:
  using Found = std::function<void(net::ErrorCode, std::vector<net::Endpoint>)>;
  static inline asio::execution_context::id id;

  explicit LookUps(asio::io_context& io) : service(io), io_(io) {}

  // The addresses come sorted, so that their order is the same each time.
  void find(const std::string& host, uint16_t port, Found found) {
    const Name name{host, port};
    std::vector<Found>& waiting = waiting_[name];
    waiting.push_back(std::move(found));
    if (waiting.size() > 1) return;
    if (!work_) work_.emplace(io_.get_executor());
    net::ErrorCode not_numeric;
    const auto address = asio::ip::make_address(host, not_numeric);
    if (!not_numeric) return answer(name, {}, {{address, port}});
    try {
      std::thread(resolve, way_back_, name).detach();
    } catch (const std::system_error&) {
      answer(name, asio::error::no_memory, {});
    }
  }

 private:
  using Name = std::pair<std::string, uint16_t>;
  struct WayBack {
    // Null once the io_context is going.
    LookUps* owner = nullptr;
    std::mutex mutex;
  };

  static void resolve(const std::shared_ptr<WayBack>& back, const Name& name) {
    asio::io_context own;
    net::ErrorCode error;
    const auto entries = asio::ip::tcp::resolver(own).resolve(
        name.first, std::to_string(name.second), asio::ip::tcp::resolver::numeric_service, error);
    std::vector<net::Endpoint> endpoints(entries.begin(), entries.end());
    std::sort(endpoints.begin(), endpoints.end());
    const std::scoped_lock lock(back->mutex);
    if (back->owner != nullptr) back->owner->answer(name, error, endpoints);
  }

  // From any thread.
  void answer(const Name& name, net::ErrorCode error, const std::vector<net::Endpoint>& endpoints) {
    asio::post(io_, [=, this] {
      const auto entry = waiting_.extract(name);
      if (waiting_.empty()) work_.reset();
      for (const Found& each : entry.mapped()) each(error, endpoints);
    });
  }

  void shutdown() override {
    const std::scoped_lock lock(way_back_->mutex);
    way_back_->owner = nullptr;
    waiting_.clear();
    work_.reset();
  }

  asio::io_context& io_;
  std::shared_ptr<WayBack> way_back_ = std::make_shared<WayBack>(this);
  std::optional<asio::executor_work_guard<asio::io_context::executor_type>> work_;
  std::map<Name, std::vector<Found>> waiting_;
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
    const uint16_t port = url_.has_port() ? url_.port_number() : secure() ? 443 : 80;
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
    net::Request request(call_.body ? beast::http::verb::post : beast::http::verb::get, target, 11);
    request.set(beast::http::field::host, std::string(url_.encoded_host_and_port()));
    request.set(beast::http::field::user_agent, "duelcast/" DUELCAST_VERSION);
    if (url_.has_userinfo()) {
      request.set(beast::http::field::authorization,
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
