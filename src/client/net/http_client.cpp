#include "client/net/http_client.h"

#include <absl/strings/ascii.h>
#include <fmt/format.h>

#include <boost/asio/co_spawn.hpp>
#include <boost/asio/use_awaitable.hpp>
#include <boost/beast/core.hpp>
#include <boost/beast/http.hpp>
#include <boost/beast/ssl.hpp>

#include "client/net/web_socket.h"

namespace duelcast::client {
namespace {

namespace asio = boost::asio;
namespace beast = boost::beast;
namespace http = beast::http;

using Request = http::request<http::string_body>;
using Response = http::response<http::string_body>;

constexpr size_t kResponseBufferBytes = 32 << 10;

struct Call {
  Request request;
  Time deadline;
  Reply<HttpAnswer> reply;
};

struct Connection {
  beast::tcp_stream tcp;
  std::optional<beast::ssl_stream<beast::tcp_stream&>> tls;
  beast::flat_buffer buffer;
};

template <class Wire>
asio::awaitable<Response> exchange(Wire& wire, beast::flat_buffer& buffer, const Request& request) {
  // Beast reads only as much as the buffer has room for, which is 512 bytes unless it is given more.
  buffer.reserve(kResponseBufferBytes);
  co_await http::async_write(wire, request, asio::use_awaitable);
  http::response_parser<http::string_body> parser;
  parser.body_limit(WebSocket::kMaxMessageBytes);
  co_await http::async_read(wire, buffer, parser, asio::use_awaitable);
  co_return parser.release();
}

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
  Pool(Network& network, const Address& address, size_t limit)
      : network_(network), address_(address), free_(limit) {}

  void add(Call call) {
    if (waiting_.size() >= kMaxWaiting) {
      const Error error{Code::overloaded, "too many requests wait for " + address_.url};
      return asio::post(network_.io(), [reply = std::move(call.reply), error] { reply(error); });
    }
    waiting_.push_back(std::move(call));
    if (free_ == 0) return;
    --free_;
    asio::post(network_.io(), [this] {
      asio::co_spawn(network_.io(), work(), [](const std::exception_ptr& error) {
        if (error) std::rethrow_exception(error);
      });
    });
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
      std::unique_ptr<Connection> connection = take_connection();
      connection->tcp.expires_at(call.deadline);
      try {
        if (fresh) co_await connect(*connection);
        auto answer = connection->tls ? exchange(*connection->tls, connection->buffer, call.request)
                                      : exchange(connection->tcp, connection->buffer, call.request);
        Response response = co_await std::move(answer);
        if (response.keep_alive()) idle_.push_back(std::move(connection));
        co_return result_of(std::move(response));
      } catch (const boost::system::system_error& failure) {
        if (failure.code() == beast::error::timeout) break;
        error = {Code::unavailable, fmt::format("{}: {}", address_.url, failure.code().message())};
        idle_.clear();
      }
    }
    co_return error;
  }

  std::unique_ptr<Connection> take_connection() {
    if (idle_.empty()) return std::make_unique<Connection>(Connection{beast::tcp_stream(network_.io())});
    std::unique_ptr<Connection> connection = std::move(idle_.back());
    idle_.pop_back();
    return connection;
  }

  asio::awaitable<void> connect(Connection& connection) {
    co_await connection.tcp.async_connect(address_.endpoint, asio::use_awaitable);
    connection.tcp.socket().set_option(asio::ip::tcp::no_delay(true));
    if (!address_.tls) co_return;
    connection.tls.emplace(connection.tcp, network_.tls());
    address_.expect_on(connection.tls->native_handle());
    co_await connection.tls->async_handshake(asio::ssl::stream_base::client, asio::use_awaitable);
  }

  Network& network_;
  const Address& address_;
  size_t free_;
  std::deque<Call> waiting_;
  std::vector<std::unique_ptr<Connection>> idle_;
};

HttpClient::HttpClient(Network& network, size_t connections_per_edge)
    : network_(network), connections_per_edge_(connections_per_edge) {}

HttpClient::~HttpClient() = default;

void HttpClient::send(EdgeNumber edge, HttpRequest request, Reply<HttpAnswer> reply) {
  const Address& address = network_.address(edge);
  Request message;
  message.method_string(request.method);
  message.target(request.target);
  message.set(http::field::host, address.authority);
  if (!request.bearer.empty()) message.set(http::field::authorization, "Bearer " + request.bearer);
  if (!request.body.empty()) message.set(http::field::content_type, "application/json");
  message.body() = std::move(request.body);
  message.prepare_payload();

  std::unique_ptr<Pool>& pool = pools_[edge];
  if (!pool) pool = std::make_unique<Pool>(network_, address, connections_per_edge_);
  pool->add({std::move(message), steady_now() + request.timeout, std::move(reply)});
}

}  // namespace duelcast::client
