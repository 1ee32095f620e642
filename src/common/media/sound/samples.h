// Sound is mono, in 16 bits at 48 kHz.
#pragma once

#include <cstdint>
#include <vector>

#include "contracts/model/media.h"

namespace duelcast::sound {

using Samples = std::vector<int16_t>;

inline constexpr int64_t kSamplesPerMs = 48;
inline constexpr int kSampleRate = 1000 * kSamplesPerMs;

// A chunk's sound overlaps its neighbours' by this much, so that one cut is all that a segment needs. Fresh
// codecs have settled by the end of the lead-in, and the last AAC frame reaches into the lead-out.
inline constexpr int64_t kLeadIn = 200 * kSamplesPerMs;
inline constexpr int64_t kLeadOut = 45 * kSamplesPerMs;

constexpr int64_t first_sample(const Media& media, Index index) {
  return static_cast<int64_t>(index) * media.segment_ms * kSamplesPerMs;
}

// A span is one segment's samples with the lead-in and the lead-out.
constexpr size_t span_size(const Media& media) { return kLeadIn + first_sample(media, 1) + kLeadOut; }

}  // namespace duelcast::sound
