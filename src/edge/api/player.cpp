// Serves the files of web/, which cmake/web_files.cmake puts into the binary.
#include <map>

#include "edge/api/call.h"
#include "edge/api/gzip.h"

namespace duelcast::api {
namespace {

using namespace std::string_view_literals;
using Table = std::map<std::string_view, std::string_view>;

std::string type_of(std::string_view name) {
  static const Table types = {
      {"html", "text/html; charset=utf-8"},
      {"js", "text/javascript; charset=utf-8"},
      {"mjs", "text/javascript; charset=utf-8"},
      {"css", "text/css; charset=utf-8"},
      {"json", "application/json"},
      {"svg", "image/svg+xml"},
      {"png", "image/png"},
      {"ico", "image/x-icon"},
  };
  const auto found = types.find(name.substr(name.rfind('.') + 1));
  return std::string(found != types.end() ? found->second : "application/octet-stream");
}

}  // namespace

HttpResponse player_file(const HttpRequest& request) {
  static const Table files = {
#include "web_files.inc"
  };
  std::string path = request.path();
  if (path == "/player" || path == "/host") {
    const std::string query = request.url.has_query() ? "?" + std::string(request.url.encoded_query()) : "";
    return HttpResponse{.status = 302}.with_header("Location", path.substr(1) + "/" + query);
  }
  if (path == "/host/") path = "/player/host.html";
  if (path == "/host/call") path = "/player/call.html";
  if (path.ends_with('/')) path += "index.html";
  const auto found = files.find(path);
  if (found == files.end()) throw Refusal(Code::not_found, "the player has no such file");
  // The page's address may hold a token.
  HttpResponse response{.content_type = type_of(path),
                        .body = Bytes(nullptr, found->second),
                        .cache_control = "no-cache",
                        .headers = "Referrer-Policy: no-referrer\r\nVary: Accept-Encoding\r\n"};
  if (!takes_gzip(request)) return response;
  thread_local std::map<std::string_view, HttpResponse> packed;
  if (!packed.contains(found->first)) packed[found->first] = gzipped(std::move(response));
  return packed[found->first];
}

}  // namespace duelcast::api
