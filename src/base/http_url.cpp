#include "base/http_url.h"

#include <absl/strings/ascii.h>

#include <boost/url/parse.hpp>

namespace duelcast {

// Boost.URL 1.81 ends a host as soon as it has read an IPv4 address, as in "10.0.0.7.nip.io", and takes the
// rest for the path. With its first digit escaped, the host is read whole.
std::optional<boost::urls::url> parse_http_url(std::string text) {
  if (!text.starts_with("http://") && !text.starts_with("https://")) return std::nullopt;
  const size_t authority = text.find("//") + 2;
  const size_t user_end = std::string_view(text).substr(0, text.find_first_of("/?#", authority)).rfind('@');
  const size_t host = user_end == std::string_view::npos ? authority : user_end + 1;
  const bool escaped = absl::ascii_isdigit(text[host]);
  if (escaped) text.insert(host, "%3");
  const auto view = boost::urls::parse_absolute_uri(text);
  if (!view || view->encoded_host().empty()) return std::nullopt;
  if (!view->encoded_path().empty() && !view->is_path_absolute()) return std::nullopt;
  boost::urls::url url(*view);
  if (escaped) url.set_host(view->host());
  return url;
}

}  // namespace duelcast
