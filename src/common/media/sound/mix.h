// A battle's one mix of sound, in AAC. Each segment gets a fresh encoder that starts a few frames early, so
// its packets depend on the cut alone and still join those of its neighbours without a seam.
#pragma once

#include "common/media/sound/samples.h"
#include "contracts/model/cut.h"

namespace duelcast::sound {

inline constexpr int64_t kFrameSamples = 1024;

// AAC frames do not divide a segment, so its sound starts with the frame that holds its first sample.
constexpr int64_t first_frame(const Media& media, Index index) {
  return first_sample(media, index) / kFrameSamples;
}

// Every rung has the same sound, so the lowest sets its bitrate.
uint32_t bits_per_s(const Media& media);

// A host is heard while its tile is live and it is not muted. A damaged track is silent.
std::vector<std::string> mix_packets(const Cut& cut);

}  // namespace duelcast::sound
