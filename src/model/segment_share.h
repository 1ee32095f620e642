#pragma once

namespace duelcast {

// What a segment takes of its bitrate x duration. The rest of the cap repays lag.
inline constexpr int kSegmentPercent = 80;

}  // namespace duelcast
