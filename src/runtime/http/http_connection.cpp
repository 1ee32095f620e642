#include "runtime/http/http_connection.h"

#include <absl/strings/ascii.h>
#include <absl/strings/match.h>
#include <fmt/chrono.h>

#include <boost/url/parse.hpp>

namespace duelcast::http {
namespace {

namespace beast = boost::beast;

constexpr size_t kLargestBurstBytes = 14'000;
constexpr size_t kMaxHeaderBytes = 16 * 1024;
// More pipelined requests than this wait for other clients' turns.
constexpr size_t kRequestsPerTurn = 16;
// About what OpenSSL keeps during a handshake, and what Beast adds to each header.
constexpr size_t kHandshakeBytes = 48 * 1024;
constexpr size_t kFieldBytes = 96;
constexpr Duration kLookAgain = 2s;

std::string head_of(const HttpResponse& response, bool keep_alive, std::string_view shared_headers) {
  const std::string_view reason = beast::http::obsolete_reason(beast::http::int_to_status(response.status));
  std::string head = fmt::format("HTTP/1.1 {} {}\r\n{}", response.status, reason, response.headers);
  if (!response.upgrade) {
    const auto out = std::back_inserter(head);
    fmt::format_to(out, "Date: {:%a, %d %b %Y %H:%M:%S} GMT\r\n", fmt::gmtime(std::time(nullptr)));
    if (response.status != 204 && response.status != 304)
      fmt::format_to(out, "Content-Length: {}\r\n", response.body.size());
    if (!response.content_type.empty()) fmt::format_to(out, "Content-Type: {}\r\n", response.content_type);
    fmt::format_to(out, "Cache-Control: {}\r\nConnection: {}\r\n{}", response.cache_control,
                   keep_alive ? "keep-alive" : "close", shared_headers);
  }
  return head + "\r\n";
}

// With any other coding, the body's end is unknown, and the body could pass for another request.
bool coding_is_known(const HttpRequest::Message& message) {
  const size_t codings = message.count(beast::http::field::transfer_encoding);
  return codings == 0 || (codings == 1 && message.version() == 11 &&
                          boost::beast::iequals(message[beast::http::field::transfer_encoding], "chunked"));
}

// Proxies may send the scheme and the host too.
std::string_view without_origin(std::string_view target) {
  for (const absl::string_view scheme : {"http://", "https://"}) {
    if (!absl::StartsWithIgnoreCase({target.data(), target.size()}, scheme)) continue;
    const size_t path = target.find_first_of("/?", scheme.size());
    return path == std::string_view::npos || target[path] == '?' ? "/" : target.substr(path);
  }
  return target;
}

// Browsers leave some characters as they are which RFC 3986 wants escaped, and in a query a lone "%" too.
std::string escape_rest(std::string_view target) {
  const size_t query = target.find('?');
  std::string escaped;
  escaped.reserve(target.size());
  for (size_t at = 0; at < target.size(); ++at) {
    const char letter = target[at];
    const bool lone_percent = letter == '%' && at > query &&
                              (at + 2 >= target.size() || !absl::ascii_isxdigit(target[at + 1]) ||
                               !absl::ascii_isxdigit(target[at + 2]));
    if (lone_percent || (!absl::ascii_isalnum(letter) &&
                         std::string_view("[\\]^`{|}").find(letter) != std::string_view::npos)) {
      fmt::format_to(std::back_inserter(escaped), "%{:02X}", static_cast<uint8_t>(letter));
    } else {
      escaped += letter;
    }
  }
  return escaped;
}

}  // namespace

HttpConnection::HttpConnection(Poller& poller, Channel channel, const HttpOptions& options,
                               const HttpHandler& handler, Lobby& lobby, bool extra,
                               const TrustedAddresses::Address& from)
    : Connection(poller, std::move(channel)),
      Guest(lobby, extra),
      options_(options),
      handler_(handler),
      from_(from),
      goes_first_(lobby.trusted.has(from)) {
  set_progress(Progress::silent, goes_first_);
  poller_.set_deadline(*this, options_.request_time);
}

void HttpConnection::on_readable() {
  if (!open()) return read();
  set_progress(Progress::under_way, goes_first_);
  if (goes_first_) return take_turn(false);
  if (!handshaking() && try_turn()) return;
  pause_reading(true);
  wait_for_turn(poller_.read_until());
}

void HttpConnection::take_turn(bool late) {
  if (!open()) return;
  if (late && handshaking()) {
    lobby_.count_refusal();
    return drop();
  }
  pause_reading(false);
  read();
  if (open()) hold(kept_bytes());
}

void HttpConnection::on_bytes(std::span<char> bytes) {
  input_.append(bytes.data(), bytes.size());
  on_progress();
}

// A client may stop sending before it has read its responses.
void HttpConnection::on_end() {
  if (exchange_ || blocked() || (!parser_ && !input_.empty())) return pause_reading(true);
  drop();
}

void HttpConnection::on_progress() {
  if (handshaking()) return;
  set_idle(false);
  send_response();
  for (size_t served = 0; open() && !exchange_ && !blocked(); ++served) {
    // An attempt that its client has given up must not count against the sockets that it still uses.
    if (upgrade_ && !client_stays()) return drop();
    if (upgrade_) return std::exchange(upgrade_, nullptr)(poller_, release(), std::move(input_));
    // Some clients send an empty line after a body.
    if (!parser_) input_.erase(0, input_.find_first_not_of("\r\n"));
    if (input_.empty() || !parse()) break;
    handle(std::exchange(parser_, nullptr)->get());
    if (served == kRequestsPerTurn) {
      poller_.revisit(*this);
      break;
    }
  }
  if (input_.empty()) input_.shrink_to_fit();
  if (!open()) {
    std::string().swap(input_);
    parser_.reset();
    if (lingering()) set_progress(Progress::answered, goes_first_);
    return hold(queued());
  }
  pause_reading(input_.size() > kMaxHeaderBytes);
  if (used_ && input_.empty() && !parser_ && !exchange_ && !blocked()) set_idle(true);
  hold(kept_bytes());
}

size_t HttpConnection::kept_bytes() const {
  size_t bytes = (handshaking() ? kHandshakeBytes : 0) + (input_.empty() ? 0 : input_.capacity()) + queued();
  if (!parser_) return bytes;
  bytes += sizeof(Parser) + parser_->get().target().size() + parser_->get().body().capacity();
  for (const auto& field : parser_->get())
    bytes += kFieldBytes + field.name_string().size() + field.value().size();
  return bytes;
}

void HttpConnection::on_deadline() {
  // The kernel soon gives up on a closed socket whose reader pauses. While it is open, the kernel ends it
  // after Listener::kLongestStall without progress.
  if (delivers_ && !parser_ && unacknowledged() > 0) return poller_.set_deadline(*this, kLookAgain);
  if (!open() || !parser_) return drop();
  refuse({Code::malformed,
          fmt::format("the request took over {:g} s to arrive", to_seconds(options_.request_time))});
}

// Whether a request is whole.
bool HttpConnection::parse() {
  if (!parser_) {
    parser_ = std::make_unique<Parser>();
    parser_->header_limit(kMaxHeaderBytes);
    parser_->body_limit(options_.max_body_bytes);
    if (std::exchange(used_, true)) poller_.set_deadline(*this, options_.request_time);
  }
  const bool had_header = parser_->is_header_done();
  boost::system::error_code error;
  std::string_view rest = input_;
  while (!error && !rest.empty() && !parser_->is_done()) {
    rest.remove_prefix(parser_->put(boost::asio::buffer(rest), error));
  }
  input_.erase(0, input_.size() - rest.size());
  if (parser_->is_header_done() && !coding_is_known(parser_->get()))
    error = beast::http::error::bad_transfer_encoding;
  if (parser_->is_done() && !error) return true;

  if (error == beast::http::error::body_limit) {
    refuse({Code::too_large, fmt::format("a body may have at most {} bytes", options_.max_body_bytes)});
  } else if (error == beast::http::error::header_limit ||
             (error == beast::http::error::need_more && input_.size() > kMaxHeaderBytes)) {
    refuse({Code::too_large, fmt::format("the headers may have at most {} bytes", kMaxHeaderBytes)});
  } else if (error && error != beast::http::error::need_more) {
    refuse({Code::malformed, "the request is not valid HTTP/1.1: " + error.message()});
  } else if (!had_header && parser_->is_header_done() &&
             boost::beast::iequals(parser_->get()[beast::http::field::expect], "100-continue")) {
    write("HTTP/1.1 100 Continue\r\n\r\n");
  }
  return false;
}

void HttpConnection::handle(const HttpRequest::Message& message) {
  poller_.set_deadline(*this, options_.idle_time);
  // One that makes progress goes to the back of those who may be turned away.
  hold(0);
  exchange_ = std::make_shared<Exchange>(Exchange{*this, lobby_.request_mark(), message.keep_alive(),
                                                  message.method() == beast::http::verb::head});
  const Respond respond = [weak = std::weak_ptr(exchange_)](HttpResponse response) {
    if (const auto exchange = weak.lock()) exchange->connection.respond(std::move(response));
  };
  handling_ = true;
  goes_first_ = false;
  try {
    const std::string target = escape_rest(without_origin(message.target()));
    const auto url = boost::urls::parse_origin_form(target);
    if (!url) throw Refusal(Code::malformed, "the address must be a path and a query, percent-encoded");
    const HttpRequest request{message, *url};
    goes_first_ = options_.trusts && options_.trusts(request);
    handler_(request, respond);
  } catch (const Refusal& refusal) {
    respond(HttpResponse::error(refusal.error()));
  }
  if (const auto from = std::exchange(from_, {})) lobby_.trusted.note(*from, goes_first_);
  handling_ = false;
  send_response();
}

// The caller may be the edge, with thousands more to answer, so a late response waits for its turn.
void HttpConnection::respond(HttpResponse response) {
  if (exchange_->response) return;
  exchange_->response = std::move(response);
  if (!handling_) poller_.revisit(*this);
}

void HttpConnection::send_response() {
  if (!exchange_ || !exchange_->response) return;
  const std::shared_ptr<Exchange> exchange = std::exchange(exchange_, nullptr);
  HttpResponse& response = *exchange->response;
  const bool keep_alive = exchange->keep_alive && !response.closes && options_.keeps_alive;
  std::string head = head_of(response, keep_alive, options_.headers);
  if (response.upgrade) {
    upgrade_ = std::bind_front(std::move(response.upgrade), std::move(head));
    return;
  }
  // Nothing watches an HLS player's path for losses.
  if (response.body.size() > kLargestBurstBytes && !std::exchange(paced_, true)) probe_speed();
  delivers_ |= response.status == 200;
  const Bytes body = exchange->head_only ? Bytes() : response.body;
  keep_alive ? write(head, body) : write_and_finish(head, body);
}

void HttpConnection::refuse(const Error& error) {
  const HttpResponse response = HttpResponse::error(error);
  write_and_finish(head_of(response, false, options_.headers), response.body);
}

}  // namespace duelcast::http
