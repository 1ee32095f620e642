// A small HTTP/1.1 server with keep-alive. It runs on the io_context's one thread.
#pragma once

#include <boost/asio/ip/tcp.hpp>
#include <boost/beast/http/message.hpp>
#include <boost/beast/http/string_body.hpp>
#include <boost/json/value.hpp>
#include <boost/url/url_view.hpp>

#include "base/bytes.h"
#include "base/error.h"
#include "base/time.h"

namespace duelcast {

namespace http {
class Channel;
class Poller;
}  // namespace http
class Metrics;

// Past its limit of connections, a server keeps this many more at once, each for one request.
inline constexpr size_t kExtraPlaces = 64;

// Valid until the handler returns.
struct HttpRequest {
  using Message = boost::beast::http::request<boost::beast::http::string_body>;

  // HEAD reads as GET.
  boost::beast::http::verb method() const;
  // Decoded, without the query.
  std::string path() const { return url.path(); }
  std::optional<std::string> query(std::string_view name) const;
  std::string_view header(std::string_view name) const { return message[name]; }
  // Throws Refusal if it came past the limit.
  void need_room() const;

  const Message& message;
  boost::urls::url_view url;
  // Set if its connection came past the limit: so many of the places for those are not held by WebSockets.
  std::optional<size_t> extra_places{};
};

struct HttpResponse {
  static HttpResponse text(std::string body, unsigned status = 200);
  static HttpResponse json(const boost::json::value& body, unsigned status = 200);
  // The status and body that docs/protocol.md gives for the code. `more` has further keys for the body.
  static HttpResponse error(const Error& error, boost::json::object more = {});

  HttpResponse& with_header(std::string_view name, std::string_view value);

  unsigned status = 200;
  std::string content_type;
  Bytes body;
  std::string cache_control = "no-store";
  // More header lines, each ending in CRLF.
  std::string headers;
  // Ends the connection, even if the client asked to keep it.
  bool closes = false;
  // With status 101: takes over the connection, and the bytes that came after the request. It sends the
  // response's head itself, so that its first message can share the packet.
  std::function<void(std::string head, http::Poller&, http::Channel, std::string early)> upgrade;
};

// Call it once, at once or later. It does nothing if the connection or the server has gone.
using Respond = std::function<void(HttpResponse)>;
// A Refusal that it throws becomes the response.
using HttpHandler = std::function<void(const HttpRequest&, const Respond&)>;

struct Certificate {
  // PEM files.
  std::string chain_file;
  std::string key_file;
  // See http::Tickets.
  std::string ticket_secret{};
};

struct HttpOptions {
  // Port 0 lets the system pick.
  boost::asio::ip::tcp::endpoint listen{boost::asio::ip::address_v4::loopback(), 0};
  // Without it, connections are plain.
  std::optional<Certificate> tls;
  // Upgraded ones included. A further one displaces the longest idle HTTP connection, or else gets a 503.
  // 0 is as many as the descriptor limit allows.
  size_t max_connections = 0;
  // In place of that 503 the handler gets the request, and must call HttpRequest::need_room.
  bool handles_extras = false;
  // Whether a request is a trusted caller's. The next on its connection then waits behind no crowd, and
  // neither do new connections from its address: see http::TrustedAddresses.
  std::function<bool(const HttpRequest&)> trusts;
  size_t max_body_bytes = 64 * 1024;
  // For all unfinished handshakes, requests and responses. Past it, the oldest one's connection is dropped.
  size_t max_unfinished_bytes = 64 * 1024 * 1024;
  // From a connection's start, or a later request's first byte, to the request's last byte.
  Duration request_time = 10s;
  Duration idle_time = 75s;
  bool keeps_alive = true;
  // Header lines for every response, each ending in CRLF.
  std::string headers;
  // Gets the client_* metrics, if set.
  Metrics* metrics = nullptr;
  // Asks for a call of HttpServer::serve_waiting, once more urgent work is done. Without it, the call is
  // posted.
  std::function<void()> want_spare_time;
};

class HttpServer {
 public:
  // Throws std::runtime_error, with the cause, if it cannot listen or read the TLS files.
  HttpServer(boost::asio::io_context& io, HttpOptions options, HttpHandler handler);
  // Drops every connection.
  ~HttpServer();

  boost::asio::ip::tcp::endpoint endpoint() const;
  // Without the HTTP connections that are between requests.
  size_t connections_in_use() const;
  size_t max_connections() const;
  // For new connections. If it throws, the old certificate stays.
  void set_tls(const Certificate& certificate);
  // Takes about so many clients until the next call. Further ones get no answer, unless their address is
  // trusted. Without a number, it takes all again.
  void ration(std::optional<size_t> clients);
  // Rises when clients are ignored or refused for lack of room.
  uint64_t turned_away() const;
  // How long input on an accepted connection may have lain unread.
  Duration unread_for() const;
  // For how long the network has been out, if it is. See net::press_resends.
  void press_resends(std::optional<Duration> outage);
  // Takes no further connection, and ends each HTTP one after its next response.
  void stop_listening();
  // Whether a request has begun whose response has not been written whole, or a client may have yet to read
  // the end of its connection.
  bool owes_responses() const;
  // Works for a moment on the handshakes and requests that wait, and closes connections that have waited too
  // long for a handshake.
  void serve_waiting();

 private:
  struct Parts;
  std::unique_ptr<Parts> parts_;
};

}  // namespace duelcast
