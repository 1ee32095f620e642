// The macroblock in hand: where it is, what surrounds it, and what has been decided for it.
#pragma once

#include "common/media/h264/lean/core/block.h"
#include "common/media/h264/lean/core/range.h"

namespace duelcast::h264::lean::LEAN_CORE {

// Where the 4x4 blocks lie, counted row by row, in the order in which they are coded (6.4.3).
inline constexpr uint8_t kBlockPlaces[] = {0, 1, 4, 5, 2, 3, 6, 7, 8, 9, 12, 13, 10, 11, 14, 15};
inline constexpr int kDcCoded = 16;

struct Site {
  // In pixels.
  int x;
  int y;
  int qp;
  // The quantiser's step, in 16ths of a pixel's value. Errors are judged against it.
  int step;
  Macroblock* own;
  const Macroblock* above;
  Luma source;
  Chroma source_chroma;
  // Room to work in.
  Luma predictions[2];
  Chroma chroma_prediction;

  Vector predicted_vector;
  // For each intra block: -1 for its predicted mode, or else which of the other eight it has.
  int mode_codes[16];
  Levels luma_levels[16];
  Levels chroma_levels[2][4];
  int16_t chroma_dc[2][4];
  // Where those levels are kept.
  Words luma_words[64];
  Words chroma_words[2][4];

  const Macroblock& left() const { return own[-1]; }
  uint8_t* luma_in(const Frame& frame) const { return frame.luma + y * frame.stride + x; }
  uint8_t* chroma_in(const Frame& frame) const { return frame.chroma + y / 2 * frame.stride + x; }
  // A sum of absolute errors of so many steps.
  int steps(int count) const { return step * count >> 4; }
  // The sum of absolute errors that is as bad as so many bits.
  int price_of(int bits) const { return step * bits * 5 >> 8; }
  // For luma. Chroma's QP ends at 39, whose errors are too small to overflow.
  template <int n>
  LEAN_INLINE bool may_send(Levels levels) const {
    return qp <= kCoarsestSafeQp || !overflows<n>(levels, steps_at<n>(qp));
  }
};

template <int n>
LEAN_INLINE const int16_t* keep(const Words (&levels)[n], Words* room) {
  for (int u = 0; u < n; ++u) room[u] = levels[u];
  return reinterpret_cast<const int16_t*>(room);
}

}  // namespace duelcast::h264::lean::LEAN_CORE
