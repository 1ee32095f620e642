#include <fmt/format.h>

#include <boost/locale/encoding_utf.hpp>

#include "base/json_text.h"
#include "runtime/http/http_server.h"

namespace duelcast {
namespace {

unsigned status_of(Code code) {
  switch (code) {
    case Code::unauthorized:
      return 401;
    case Code::forbidden:
      return 403;
    case Code::unknown_battle:
    case Code::unknown_layout:
    case Code::unknown_host:
    case Code::not_found:
      return 404;
    case Code::conflict:
      return 409;
    case Code::out_of_window:
    case Code::ended:
    case Code::taken_down:
      return 410;
    case Code::precondition_failed:
      return 412;
    case Code::too_large:
      return 413;
    case Code::precondition_required:
      return 428;
    case Code::rate_limited:
      return 429;
    case Code::timeout:
      return 504;
    default:
      return is_transient(code) ? 503 : 400;
  }
}

}  // namespace

boost::beast::http::verb HttpRequest::method() const {
  using boost::beast::http::verb;
  return message.method() == verb::head ? verb::get : message.method();
}

void HttpRequest::need_room() const {
  if (extra_places) throw Refusal(Code::overloaded, "this node has no room for more connections");
}

std::optional<std::string> HttpRequest::query(std::string_view name) const {
  const auto parameters = url.params();
  const auto found = parameters.find(name);
  if (found == parameters.end()) return std::nullopt;
  return (*found).value;
}

HttpResponse HttpResponse::text(std::string body, unsigned status) {
  return {status, "text/plain; charset=utf-8", Bytes(std::move(body))};
}

HttpResponse HttpResponse::json(const boost::json::value& body, unsigned status) {
  return {status, "application/json", Bytes(json_text(body) + "\n")};
}

HttpResponse HttpResponse::error(const Error& error, boost::json::object more) {
  // A message may quote a client's bytes. The conversion drops those that are not UTF-8.
  const std::string message = boost::locale::conv::utf_to_utf<char>(error.message);
  boost::json::object body{{"error", name_of(error.code)}, {"message", message}};
  body.insert(more.begin(), more.end());
  HttpResponse response = json(body, status_of(error.code));
  if (error.code == Code::unauthorized) response.with_header("WWW-Authenticate", "Bearer");
  return response;
}

HttpResponse& HttpResponse::with_header(std::string_view name, std::string_view value) {
  headers += fmt::format("{}: {}\r\n", name, value);
  return *this;
}

}  // namespace duelcast
