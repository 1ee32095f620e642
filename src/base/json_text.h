#pragma once

#include <boost/json/value.hpp>
#include <string>

namespace duelcast {

// Like boost::json::serialize, but it writes 0.2 and not 2E-1. A number that is not finite becomes null.
std::string json_text(const boost::json::value& value);

}  // namespace duelcast
