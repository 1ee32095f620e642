#pragma once

#include <chrono>
#include <cstdint>

namespace duelcast {

using namespace std::chrono_literals;

using Duration = std::chrono::microseconds;
// Monotonic time. Every deadline uses it. A node's comes from World::now, which does not agree with
// steady_clock::now.
using Time = std::chrono::time_point<std::chrono::steady_clock, Duration>;
// Milliseconds since 1970. It can step, so it is recorded but orders nothing.
using WallMs = uint64_t;

inline constexpr Time kNever = Time::max();
// Stands for a past time that is not known, such as one from before a restart.
inline constexpr Time kLongAgo{-24h};

inline double to_seconds(Duration duration) { return std::chrono::duration<double>(duration).count(); }
inline Duration from_seconds(double seconds) {
  return std::chrono::round<Duration>(std::chrono::duration<double>(seconds));
}

}  // namespace duelcast
