#include "edge/api/etags.h"

#include <fmt/format.h>

#include <regex>

namespace duelcast::api {

std::string to_etag(const command::Tag& tag) {
  return fmt::format("\"{}.{:016x}\"", tag.revision, tag.stamp);
}

std::optional<command::Tag> if_match(const HttpRequest& request) {
  constexpr size_t kMostBytes = 64;
  // A proxy that compresses a response puts W/ before its ETag, or a suffix such as -gzip inside. A tag
  // stands for the order of commands and not for bytes, so it is as good as before.
  static const std::regex form(R"re((?:W/)?"?(\d{1,19})\.([0-9a-f]{16})(?:[-;:+][-\w]+)?"?)re");
  const std::string text(request.header("If-Match"));
  const size_t count = request.message.count(boost::beast::http::field::if_match);
  if (text.empty() && count <= 1) return std::nullopt;
  std::smatch parts;
  if (count > 1 || text.size() > kMostBytes || !std::regex_match(text, parts, form))
    throw Refusal(Code::malformed,
                  "If-Match takes one ETag from an answer about this battle, and not * or a list");
  return command::Tag{std::stoull(parts[1]), std::stoull(parts[2], nullptr, 16)};
}

}  // namespace duelcast::api
