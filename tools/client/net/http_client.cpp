#include "client/net/http_client.h"

#include <absl/strings/ascii.h>
#include <fmt/format.h>

#include <boost/asio/co_spawn.hpp>
#include <boost/asio/steady_timer.hpp>

#include "client/net/web_socket.h"
#include "runtime/net/http_connection.h"

namespace duelcast::client {
namespace {

namespace asio = boost::asio;
namespace beast = boost::beast;

using net::HttpConnection;
using net::Request;
using net::Response;

struct Call {
  Request request;
  Time deadline;
  Reply<HttpAnswer> reply;
};

Result<HttpAnswer> result_of(Response response) {
  if (response.result_int() / 100 != 2) return http_error(response.result_int(), response.body());
  HttpAnswer answer{.body = std::move(response.body())};
  for (const auto& field : response) {
    answer.headers.emplace(absl::AsciiStrToLower(std::string(field.name_string())), field.value());
  }
  return answer;
}

}  // namespace

// The connections to one edge.
class HttpClient::Pool {
 public:
  Pool(Network& network, Address& address, size_t limit)
      : network_(network), address_(address), free_(limit) {}

  void add(Call call) {
    if (waiting_.size() >= kMaxWaiting) {
      const Error error{Code::overloaded, "too many requests wait for " + address_.url};
      return asio::post(network_.io(), [reply = std::move(call.reply), error] { reply(error); });
    }
    waiting_.push_back(std::move(call));
    if (free_ == 0) return;
    --free_;
    asio::post(network_.io(), [this] { asio::co_spawn(network_.io(), work(), net::rethrow); });
  }

 private:
  asio::awaitable<void> work() {
    while (!waiting_.empty()) {
      const Call call = std::move(waiting_.front());
      waiting_.pop_front();
      Result<HttpAnswer> result = co_await perform(call);
      call.reply(std::move(result));
    }
    ++free_;
  }

  asio::awaitable<Result<HttpAnswer>> perform(const Call& call) {
    Error error{Code::timeout, address_.url + " did not answer in time"};
    // The edge may have closed an idle connection, so only a fresh one's failure counts.
    for (bool fresh = false; !fresh && steady_now() < call.deadline;) {
      fresh = idle_.empty();
      const std::vector<net::Endpoint> endpoints(fresh ? 1 : 0, address_.endpoint);
      const uint32_t turn = address_.turn;
      const std::shared_ptr<HttpConnection> connection = take_connection();
      asio::steady_timer limit(network_.io(), call.deadline - steady_now());
      limit.async_wait([connection](net::ErrorCode cancelled) {
        if (!cancelled) connection->close();
      });
      bool reached = false;
      try {
        if (fresh)
          co_await connection->open(endpoints, address_.tls ? &network_.tls() : nullptr, address_.host);
        reached = true;
        Response response = co_await connection->exchange(call.request, WebSocket::kMaxMessageBytes);
        // If the limit has just passed, the connection is about to be closed.
        if (response.keep_alive() && limit.cancel() == 1) idle_.push_back(connection);
        co_return result_of(std::move(response));
      } catch (const boost::system::system_error& failure) {
        if (fresh) network_.pass_over(address_, turn, reached);
        if (steady_now() >= call.deadline) break;
        error = {Code::unavailable, fmt::format("{}: {}", address_.url, failure.code().message())};
        if (!address_.unresolved.empty()) error.message = address_.unresolved;
        idle_.clear();
      }
    }
    co_return error;
  }

  std::shared_ptr<HttpConnection> take_connection() {
    if (idle_.empty()) return std::make_shared<HttpConnection>(network_.io());
    std::shared_ptr<HttpConnection> connection = std::move(idle_.back());
    idle_.pop_back();
    return connection;
  }

  Network& network_;
  Address& address_;
  size_t free_;
  std::deque<Call> waiting_;
  std::vector<std::shared_ptr<HttpConnection>> idle_;
};

HttpClient::HttpClient(Network& network, size_t connections_per_edge)
    : network_(network), connections_per_edge_(connections_per_edge) {}

HttpClient::~HttpClient() = default;

void HttpClient::send(EdgeNumber edge, HttpRequest request, Reply<HttpAnswer> reply) {
  Address& address = network_.address(edge);
  Request message;
  message.method_string(request.method);
  message.target(address.prefix + request.target);
  message.set(beast::http::field::host, address.authority);
  if (!request.bearer.empty()) message.set(beast::http::field::authorization, "Bearer " + request.bearer);
  if (!request.body.empty()) message.set(beast::http::field::content_type, "application/json");
  message.body() = std::move(request.body);
  message.prepare_payload();

  std::unique_ptr<Pool>& pool = pools_[edge];
  if (!pool) pool = std::make_unique<Pool>(network_, address, connections_per_edge_);
  pool->add({std::move(message), steady_now() + request.timeout, std::move(reply)});
}

}  // namespace duelcast::client
