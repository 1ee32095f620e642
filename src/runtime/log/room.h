#pragma once

#include <cstdint>

namespace duelcast {

// Whether a log's leader wants new work. The numbers are sent, and a program without format 10 takes
// `last_resort` for `none`.
enum class LogRoom : uint8_t { plenty = 0, none = 1, last_resort = 2 };

}  // namespace duelcast
