// A steady tone, and the search for holes in it.
#pragma once

#include <algorithm>
#include <span>
#include <string>

#include "common/media/sound/samples.h"

namespace duelcast::test {

// For FFmpeg's aevalsrc. Its peak is a fifth of full scale.
inline const std::string kTone = "0.2*sin(2*PI*500*t)";
inline constexpr int kTonePeak = 32'768 / 5;

// How many of its stretches of 4 ms are far too quiet.
inline int holes_in(std::span<const int16_t> samples) {
  constexpr size_t kStretch = 4 * sound::kSamplesPerMs;
  int holes = 0;
  for (; samples.size() >= kStretch; samples = samples.subspan(kStretch))
    holes += std::ranges::max(samples.first(kStretch)) < kTonePeak / 8 ? 1 : 0;
  return holes;
}

}  // namespace duelcast::test
