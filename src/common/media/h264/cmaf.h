// CMAF: an init segment for each size and one for sound, and fragments for each index.
#pragma once

#include "common/media/h264/encoder.h"
#include "contracts/model/cut.h"

namespace duelcast::h264 {

inline constexpr int kTicksPerMs = 90;

// About what the boxes add to a fragment's frames.
constexpr size_t fragment_overhead(size_t frames) { return 120 + 8 * frames; }

std::string cmaf_init(const Encoding& encoding);

// It starts at index x duration, and its frames share the duration evenly.
std::string cmaf_fragment(const Media& media, Index index, const Encoding& encoding,
                          std::vector<std::string> frames);

std::string cmaf_sound_init();
std::string cmaf_sound_fragment(const Cut& cut);

}  // namespace duelcast::h264
