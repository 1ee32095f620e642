// Finds a small motion without searching. A picture that is shifted a little changes by its slope times the
// shift, so the shift that best explains an error is a least-squares fit (the method of Lucas and Kanade).
#pragma once

#include "common/media/h264/lean/core/block.h"

namespace duelcast::h264::lean::LEAN_CORE {

// By how many 16ths of a pixel to move the vector that gave `predicted`. At most a pixel and a half.
inline Vector shift_towards(const Luma& source, const Luma& predicted) {
  const auto gap = [](Pixels a, Pixels b) {
    return _mm256_subs_epi8(a ^ all_pixels(128), b ^ all_pixels(128));
  };
  const auto product = [](Pixels a, Pixels b) {
    return dot(Words(_mm256_maddubs_epi16(_mm256_abs_epi8(a), _mm256_sign_epi8(b, a))), all_words(1));
  };
  const Pixels to_left = twice(_mm_subs_epu8(counting(), _mm_set1_epi8(1)));
  const Pixels to_right = twice(_mm_min_epu8(_mm_add_epi8(counting(), _mm_set1_epi8(1)), _mm_set1_epi8(15)));
  // Of the slopes x and y, and the error e.
  enum { xx, yy, xy, xe, ye };
  Ints sums[5] = {};
  for (int row = 1; row < 7; ++row) {
    const Pixels x = gap(pick(predicted.rows[row], to_right), pick(predicted.rows[row], to_left));
    const Pixels y = gap(predicted.rows[row + 1], predicted.rows[row - 1]);
    const Pixels e = gap(source.rows[row], predicted.rows[row]);
    sums[xx] += product(x, x);
    sums[yy] += product(y, y);
    sums[xy] += product(x, y);
    sums[xe] += product(x, e);
    sums[ye] += product(y, e);
  }
  int64_t s[5];
  for (int i = 0; i < 5; ++i) s[i] = total(sums[i]);
  // This keeps a block from sliding along an edge, or on noise.
  const int64_t damping = 128 + (s[xx] + s[yy]) / 32;
  s[xx] += damping;
  s[yy] += damping;
  const int64_t determinant = std::max<int64_t>(1, s[xx] * s[yy] - s[xy] * s[xy]);
  // The slopes span two pixels.
  const auto solved = [&](int64_t part) {
    return static_cast<int16_t>(std::clamp<int64_t>(2 * 16 * part / determinant, -24, 24));
  };
  return {solved(s[yy] * s[xe] - s[xy] * s[ye]), solved(s[xx] * s[ye] - s[xy] * s[xe])};
}

}  // namespace duelcast::h264::lean::LEAN_CORE
