#include "runtime/http/http_server.h"

#include <sys/resource.h>

#include <boost/asio/post.hpp>

#include "runtime/http/http_connection.h"
#include "runtime/http/listener.h"
#include "runtime/http/tickets.h"
#include "runtime/net/resends.h"
#include "runtime/net/tls.h"

namespace duelcast {
namespace {

using boost::asio::ip::tcp;
using namespace http;

constexpr Duration kExtraRequestTime = 1s;

// Leaves room for links, files and FrameFiles.
size_t connections_that_fit() {
  rlimit limit{};
  ::getrlimit(RLIMIT_NOFILE, &limit);
  return limit.rlim_cur - std::min<size_t>(1200, limit.rlim_cur / 2);
}

// Some clients bring a key for P-384, which costs the edge ten times as much as all the rest of a handshake.
// While others wait, they are asked for a cheap one if they know any, at the price of a round trip.
int ask_for_cheap_key(SSL* session, int* /*alert*/, void* lobby) {
  const unsigned char* data = nullptr;
  size_t size = 0;
  if (!static_cast<const Lobby*>(lobby)->has_line() ||
      SSL_client_hello_get0_ext(session, TLSEXT_TYPE_supported_groups, &data, &size) != 1)
    return SSL_CLIENT_HELLO_SUCCESS;
  constexpr int kP256 = 23;
  constexpr int kX25519 = 29;
  // A length and then the groups, each in two bytes.
  for (size_t at = 2; at + 1 < size; at += 2) {
    if (data[at] != 0 || (data[at + 1] != kP256 && data[at + 1] != kX25519)) continue;
    SSL_set1_groups_list(session, "X25519:P-256");
    break;
  }
  return SSL_CLIENT_HELLO_SUCCESS;
}

TlsContext load_tls(const Certificate& certificate, Tickets& tickets, Lobby& lobby) {
  TlsContext context = server_tls(certificate.chain_file, certificate.key_file);
  tickets.serve(context->native_handle(), certificate.ticket_secret);
  SSL_CTX_set_client_hello_cb(context->native_handle(), ask_for_cheap_key, &lobby);
  return context;
}

}  // namespace

struct HttpServer::Parts {
  Parts(boost::asio::io_context& io, HttpOptions given, HttpHandler handler)
      : options(std::move(given)),
        handler(std::move(handler)),
        metrics(options.metrics != nullptr ? *options.metrics : unread_metrics),
        refused(metrics.counter("client_connections_refused_total",
                                "Connections past the limit, which may only vote.")),
        io(io),
        lobby(std::make_shared<Lobby>(metrics, options.max_unfinished_bytes, [this] { want_turn(); })),
        poller(io, metrics) {
    if (options.max_connections == 0) options.max_connections = connections_that_fit();
    extra_options.request_time = kExtraRequestTime;
    extra_options.keeps_alive = false;
    if (options.tls) tls = load_tls(*options.tls, tickets, *lobby);
    forget_old_keys();
    listener = &poller.make<Listener>(*lobby, io, options.listen, tls != nullptr,
                                      std::bind_front(&Parts::accept, this));
  }

  // Also while no client comes.
  void forget_old_keys() {
    tickets.forget_old_keys();
    key_timer.expires_after(1min);
    key_timer.async_wait([this, alive = std::weak_ptr(lobby)](const boost::system::error_code& error) {
      if (!error && !alive.expired()) forget_old_keys();
    });
  }

  void want_turn() {
    if (options.want_spare_time) return options.want_spare_time();
    boost::asio::post(io, [weak = std::weak_ptr(lobby)] {
      if (const auto alive = weak.lock()) alive->serve();
    });
  }

  void accept(Descriptor socket, const TrustedAddresses::Address& from) {
    const size_t connections = poller.traffic().connections;
    // Browsers keep a connection open after asking where to connect. It must not cost a viewer its place.
    const bool full = connections >= options.max_connections && !lobby->make_room();
    if (full) ++refused;
    if (full && connections >= options.max_connections + kExtraPlaces &&
        !lobby->make_room_for_extra(lobby->trusted.has(from)))
      return;
    poller.make<HttpConnection>(Channel(std::move(socket), tls ? tls->native_handle() : nullptr),
                                full ? extra_options : options, full ? handle_extra : handler, *lobby, full,
                                from);
  }  // The poller owns it.

  HttpOptions options;
  HttpHandler handler;
  HttpOptions extra_options = options;
  HttpHandler handle_extra = [this](HttpRequest request, const Respond& respond) {
    const size_t places = options.max_connections + kExtraPlaces;
    request.extra_places =
        places - std::clamp(poller.traffic().connections - lobby->extras(), options.max_connections, places);
    if (!options.handles_extras) request.need_room();
    handler(request, respond);
  };
  Tickets tickets;
  TlsContext tls;
  Metrics unread_metrics;
  Metrics& metrics;
  uint64_t& refused;
  boost::asio::io_context& io;
  boost::asio::steady_timer key_timer{io};
  std::shared_ptr<Lobby> lobby;
  Poller poller;
  Listener* listener;
  bool pressing = false;
};

HttpServer::HttpServer(boost::asio::io_context& io, HttpOptions options, HttpHandler handler)
    : parts_(std::make_unique<Parts>(io, std::move(options), std::move(handler))) {}

HttpServer::~HttpServer() = default;

tcp::endpoint HttpServer::endpoint() const { return parts_->options.listen; }

size_t HttpServer::connections_in_use() const {
  return parts_->poller.traffic().connections - parts_->lobby->idle();
}

size_t HttpServer::max_connections() const { return parts_->options.max_connections; }

void HttpServer::ration(std::optional<size_t> clients) { parts_->listener->ration(clients); }

uint64_t HttpServer::turned_away() const {
  return parts_->listener->ignored() + parts_->lobby->refusals() + parts_->refused;
}

Duration HttpServer::unread_for() const {
  parts_->poller.look_for_input();
  const auto read_until = std::min(parts_->poller.read_until(), parts_->lobby->read_until());
  return std::chrono::ceil<Duration>(std::chrono::steady_clock::now() - read_until);
}

void HttpServer::press_resends(std::optional<Duration> outage) {
  if (parts_->listener->resends_often() || (!std::exchange(parts_->pressing, outage.has_value()) && !outage))
    return;
  parts_->poller.for_each([&](Pollable& each) {
    const auto* connection = dynamic_cast<const Connection*>(&each);
    if (connection == nullptr) return;
    outage ? net::press_resends(connection->descriptor(), *outage)
           : net::give_up_after(connection->descriptor(), Listener::kLongestStall);
  });
}

void HttpServer::stop_listening() {
  parts_->listener->close();
  parts_->options.keeps_alive = false;
}

// An exit would reset a lingering connection as soon as its client sends, which can cost that our last words.
bool HttpServer::owes_responses() const {
  return parts_->lobby->busy() || parts_->poller.traffic().lingering > 0;
}

void HttpServer::serve_waiting() { parts_->lobby->serve(); }

void HttpServer::set_tls(const Certificate& certificate) {
  parts_->tls = load_tls(certificate, parts_->tickets, *parts_->lobby);
}

}  // namespace duelcast
