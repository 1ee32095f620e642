#pragma once

#include <boost/url/url.hpp>
#include <optional>

namespace duelcast {

// Empty unless it is an http:// or https:// address with a host and no fragment.
std::optional<boost::urls::url> parse_http_url(std::string text);

}  // namespace duelcast
