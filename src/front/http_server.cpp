#include "front/http_server.h"

#include <fmt/format.h>
#include <netinet/tcp.h>
#include <spdlog/spdlog.h>
#include <sys/resource.h>

#include <boost/asio/post.hpp>

#include "front/http_connection.h"
#include "net/tls.h"

namespace duelcast {
namespace {

using boost::asio::ip::tcp;
using namespace front;

constexpr size_t kAcceptsPerTurn = 32;
// Past the limit, this many connections at once are kept long enough to be told so. The rest are just closed.
constexpr size_t kMaxRefusing = 64;
constexpr Duration kRefusalTime = 1s;
// Bounds the kernel's memory for a client that does not read, and leaves a fast link its full window.
constexpr int kMaxUnsentKernelBytes = 256 * 1024;
// The kernel drops a client that takes no bytes for this long.
constexpr int kMaxStallMs = 120'000;

// Leaves room for links, files and FrameFiles.
size_t connections_that_fit() {
  rlimit limit{};
  ::getrlimit(RLIMIT_NOFILE, &limit);
  return limit.rlim_cur - std::min<size_t>(1200, limit.rlim_cur / 2);
}

// Accepted sockets inherit the options.
tcp::acceptor listen_on(boost::asio::io_context& io, const tcp::endpoint& endpoint) {
  try {
    tcp::acceptor acceptor(io, endpoint);
    acceptor.non_blocking(true);
    for (const auto& [option, value] : {std::pair{TCP_NODELAY, 1},
                                        {TCP_NOTSENT_LOWAT, kMaxUnsentKernelBytes},
                                        {TCP_USER_TIMEOUT, kMaxStallMs}}) {
      ::setsockopt(acceptor.native_handle(), IPPROTO_TCP, option, &value, sizeof value);
    }
    // Others take each lost packet for congestion, which stalls a phone.
    if (::setsockopt(acceptor.native_handle(), IPPROTO_TCP, TCP_CONGESTION, "bbr", 3) != 0) {
      spdlog::warn(
          "viewers on lossy links will stall more often, as BBR cannot be had: load the kernel module "
          "tcp_bbr, and add bbr to net.ipv4.tcp_allowed_congestion_control");
    }
    ::fcntl(acceptor.native_handle(), F_SETFD, FD_CLOEXEC);
    // The kernel lowers it to its own limit.
    acceptor.listen(65535);
    return acceptor;
  } catch (const boost::system::system_error& error) {
    throw std::runtime_error(fmt::format("cannot listen on {}:{}: {}", endpoint.address().to_string(),
                                         endpoint.port(), error.code().message()));
  }
}

// Clients resume with tickets, so the server keeps nothing for those that have left.
TlsContext load_tls(const Certificate& certificate) {
  TlsContext context = server_tls(certificate.chain_file, certificate.key_file);
  SSL_CTX_set_session_cache_mode(context->native_handle(), SSL_SESS_CACHE_OFF);
  SSL_CTX_set_num_tickets(context->native_handle(), 1);
  return context;
}

class Listener final : public Pollable {
 public:
  Listener(Poller& poller, Descriptor socket, std::function<void(Descriptor)> accepted)
      : poller_(poller), socket_(std::move(socket)), accepted_(std::move(accepted)) {
    on_deadline();
  }

  void on_ready(uint32_t /*events*/) override {
    for (size_t count = 0; count < kAcceptsPerTurn; ++count) {
      Descriptor client(::accept4(socket_.get(), nullptr, nullptr, SOCK_NONBLOCK | SOCK_CLOEXEC));
      if (!client) return errno == EAGAIN || errno == ECONNABORTED ? void() : rest();
      accepted_(std::move(client));
    }
  }

  void on_deadline() override {
    if (!poller_.watch(*this, socket_.get(), EPOLLIN)) rest();
  }

 private:
  // Out of descriptors or memory, the socket stays ready and would spin the loop.
  void rest() {
    poller_.watch(*this, socket_.get(), 0);
    poller_.set_deadline(*this, 100ms);
  }

  Poller& poller_;
  Descriptor socket_;
  std::function<void(Descriptor)> accepted_;
};

}  // namespace

struct HttpServer::Parts {
  Parts(boost::asio::io_context& io, HttpOptions given, HttpHandler handler)
      : options(std::move(given)),
        handler(std::move(handler)),
        metrics(options.metrics != nullptr ? *options.metrics : unread_metrics),
        refused(metrics.counter("client_connections_refused_total", "Connections turned away at the limit.")),
        io(io),
        lobby(std::make_shared<Lobby>(metrics, options.max_unfinished_bytes, [this] { want_turn(); })),
        poller(io, metrics) {
    if (options.max_connections == 0) options.max_connections = connections_that_fit();
    refusal_options.request_time = kRefusalTime;
    if (options.tls) tls = load_tls(*options.tls);
    tcp::acceptor acceptor = listen_on(io, options.listen);
    options.listen = acceptor.local_endpoint();
    poller.make<Listener>(Descriptor(acceptor.release()),
                          [this](Descriptor socket) { accept(std::move(socket)); });
  }

  void want_turn() {
    if (options.want_spare_time) return options.want_spare_time();
    boost::asio::post(io, [weak = std::weak_ptr(lobby)] {
      if (const auto alive = weak.lock()) alive->take_turn();
    });
  }

  void accept(Descriptor socket) {
    const size_t connections = poller.traffic().connections;
    // Browsers keep a connection open after asking where to connect. It must not cost a viewer its place.
    const bool full = connections >= options.max_connections && !lobby->make_room();
    if (full) ++refused;
    if (full && connections >= options.max_connections + kMaxRefusing) return;
    poller.make<HttpConnection>(Channel(std::move(socket), tls ? tls->native_handle() : nullptr),
                                full ? refusal_options : options, full ? refuse : handler, *lobby);
  }  // The poller owns it.

  HttpOptions options;
  HttpHandler handler;
  HttpOptions refusal_options = options;
  HttpHandler refuse = [](const HttpRequest& /*request*/, const Respond& respond) {
    HttpResponse response =
        HttpResponse::error({Code::overloaded, "this node has no room for more connections"});
    response.closes = true;
    respond(std::move(response));
  };
  TlsContext tls;
  Metrics unread_metrics;
  Metrics& metrics;
  uint64_t& refused;
  boost::asio::io_context& io;
  std::shared_ptr<Lobby> lobby;
  Poller poller;
};

HttpServer::HttpServer(boost::asio::io_context& io, HttpOptions options, HttpHandler handler)
    : parts_(std::make_unique<Parts>(io, std::move(options), std::move(handler))) {}

HttpServer::~HttpServer() = default;

tcp::endpoint HttpServer::endpoint() const { return parts_->options.listen; }

size_t HttpServer::connections_in_use() const {
  return parts_->poller.traffic().connections - parts_->lobby->idle();
}

size_t HttpServer::max_connections() const { return parts_->options.max_connections; }

void HttpServer::shake_hands() { parts_->lobby->take_turn(); }

void HttpServer::set_tls(const Certificate& certificate) { parts_->tls = load_tls(certificate); }

}  // namespace duelcast
