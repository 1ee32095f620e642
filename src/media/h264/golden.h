#pragma once

#include <cstdint>

namespace duelcast::h264 {

// What golden_hash gives with the reference libraries. A change that alters it needs a new codec version.
inline constexpr uint64_t kGoldenHash = 0x8884fc5cc3d1ee7c;

// The hash of a small segment and its init segment, which between them use the decoder, the scaler, the font,
// the encoder under its cap, and the muxer.
uint64_t golden_hash();

}  // namespace duelcast::h264
