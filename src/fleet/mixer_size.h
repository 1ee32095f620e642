#pragma once

#include <cstdint>

namespace duelcast {

// A mixer's threads share the decoding of a battle, so a few large mixers do better than many small ones.
inline constexpr uint32_t kMostMixerThreads = 8;

}  // namespace duelcast
