// Foretells a keyframe's size, so that it need not be made twice.
#pragma once

#include "common/media/h264/lean/core/block.h"
#include "common/media/h264/lean/core/quantiser.h"

namespace duelcast::h264::lean::LEAN_CORE {

inline Census count_levels(const Picture& source, int first_row, int end_row) {
  // The left half of one macroblock in so many is counted.
  constexpr int kSpacing = 5;
  const Steps& steps = steps_at<8>(kFinestQp);
  Census census{};
  for (int row = first_row; row < end_row; ++row) {
    Words counts[census.size()] = {};
    for (int column = 2 * row % kSpacing; 16 * column < source.width(); column += kSpacing) {
      Luma block;
      read_luma(source, 16 * column, 16 * row, block);
      // Each block's first pixel stands in for its prediction.
      const Words corner = widen(0, pick(block.rows[0], Pixels{}));
      Words r[8];
      for (int y = 0; y < 8; ++y) r[y] = widen(0, block.rows[y]) - corner;
      transform(r);
      for (int u = 0; u < 8; ++u) {
        const Words sixteenths = times_fraction(magnitude(r[u]), load<Words>(steps.inverse[u % 4]));
        for (size_t i = 0; i < census.size(); ++i) counts[i] -= less(all_words(10 << i), sixteenths);
      }
    }
    for (size_t i = 0; i < census.size(); ++i) census[i] += total(dot(counts[i], all_words(2 * kSpacing)));
  }
  return census;
}

}  // namespace duelcast::h264::lean::LEAN_CORE
