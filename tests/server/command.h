#pragma once

#include <fmt/format.h>

#include "support/system.h"

namespace duelcast::test {

inline Ran duelcast_in(const TempFolder& folder, const std::string& arguments) {
  return shell(fmt::format("cd '{}' && '{}' {}", folder.path().string(), DUELCAST_BINARY, arguments));
}

}  // namespace duelcast::test
