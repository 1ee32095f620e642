// Estimates of the CPU that a cut takes, for admission. They are as measured by bench/video.
#pragma once

#include "contracts/model/cut.h"

namespace duelcast::h264 {

// What a stream from an encoder with B-frames and all the finer tools costs to decode, beside lone chunks.
inline constexpr int kStreamPercent = 180;

// Decoding one host's chunk. A seated host with none may send one, or be unblanked, at any moment.
Duration cost_of_tile(const Media& media, const Tile& tile);
Duration cost_of_sound(const Media& media);
// All that its layouts share.
Duration cost_of_cut(const Cut& cut);
// At the standard effort.
Duration cost_of_layout(const Media& media, Layout layout);
int percent_of_effort(Effort effort);

}  // namespace duelcast::h264
