#pragma once

#include <cstddef>

namespace duelcast {

// Of 720p at 30 frames/s, with room to spare, as `bench/run ingest` measures them.
inline constexpr size_t kSendersPerCore = 2;

}  // namespace duelcast
