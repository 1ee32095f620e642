// A macroblock's prediction from the frame before, at a fraction of a pixel (8.4.2.2). It is computed when it
// is asked for: most macroblocks try one vector, so whole planes of half pixels would not pay.
#pragma once

#include "common/media/h264/lean/core/block.h"

namespace duelcast::h264::lean::LEAN_CORE {

// The filter (1, -5, 20, 20, -5, 1), on three pairs of pixels. The result is 32 times too large.
LEAN_INLINE Words six_taps(Pixels first, Pixels middle, Pixels last) {
  return weigh(first, 1, -5) + weigh(middle, 20, 20) + weigh(last, -5, 1);
}

// Half a pixel to the right of 8 pixels, and of those 8 rows below.
LEAN_INLINE Words taps_across(const uint8_t* at, ptrdiff_t stride) {
  const Pixels row = load_halves(at - 2, 8 * stride);
  const Pixels pairs = twice(_mm_setr_epi8(0, 1, 1, 2, 2, 3, 3, 4, 4, 5, 5, 6, 6, 7, 7, 8));
  return six_taps(pick(row, pairs), pick(row, pairs + all_pixels(2)), pick(row, pairs + all_pixels(4)));
}

LEAN_INLINE Pixels scaled_down(Words left, Words right, int bits) {
  return narrow(rounded_shift(left, bits), rounded_shift(right, bits));
}

// Each of the next three hands its rows to `take(y, pixels)`.
LEAN_INLINE void whole_pixels(const uint8_t* at, ptrdiff_t stride, auto take) {
  for (int y = 0; y < 8; ++y) take(y, load_halves(at + y * stride, 8 * stride));
}

LEAN_INLINE void halves_across(const uint8_t* at, ptrdiff_t stride, auto take) {
  for (int y = 0; y < 8; ++y, at += stride)
    take(y, scaled_down(taps_across(at, stride), taps_across(at + 8, stride), 5));
}

LEAN_INLINE void halves_down(const uint8_t* at, ptrdiff_t stride, auto take) {
  Pixels rows[13];
  for (int y = 0; y < 5; ++y) rows[y] = load_halves(at + (y - 2) * stride, 8 * stride);
#pragma GCC unroll 8
  for (int y = 0; y < 8; ++y) {
    rows[y + 5] = load_halves(at + (y + 3) * stride, 8 * stride);
    const Pixels* r = rows + y;
    Words sides[2];
    for (int side = 0; side < 2; ++side)
      sides[side] = six_taps(zip<8>(side, r[0], r[1]), zip<8>(side, r[2], r[3]), zip<8>(side, r[4], r[5]));
    take(y, scaled_down(sides[0], sides[1], 5));
  }
}

// Half a pixel to the right, and 1 to 3 quarters down.
LEAN_INLINE void centres(const uint8_t* at, ptrdiff_t stride, int quarters_down, Luma& out) {
  Words across[2][13];
  for (int y = 0; y < 13; ++y) {
    for (int side = 0; side < 2; ++side)
      across[side][y] = taps_across(at + (y - 2) * stride + 8 * side, stride);
  }
  // A 16th of the six taps, in steps that fit 16 bits. The sum saturates only where the pixel is clipped.
  const auto down = [](const Words* r) {
    const Words outer = r[0] + r[5];
    const Words between = r[1] + r[4];
    const Words inner = r[2] + r[3];
    return (saturated_sum((outer - between) >> 2, inner - between) >> 2) + inner;
  };
  for (int y = 0; y < 8; ++y) out.rows[y] = scaled_down(down(across[0] + y), down(across[1] + y), 6);
  if (quarters_down == 2) return;
  const int nearest = 2 + quarters_down / 2;
  for (int y = 0; y < 8; ++y)
    out.rows[y] = mean(out.rows[y], scaled_down(across[0][y + nearest], across[1][y + nearest], 5));
}

// A quarter position is the mean of the two nearest whole or half positions.
inline void predict_luma(const Frame& frame, int x, int y, Vector vector, Luma& out) {
  const ptrdiff_t stride = frame.stride;
  // Further out, all taps fall on the same pixel anyway.
  const uint8_t* at = frame.luma + std::clamp(y + (vector.y >> 2), -18, frame.height + 1) * stride +
                      std::clamp(x + (vector.x >> 2), -18, frame.width + 1);
  const int right = vector.x & 3;
  const int down = vector.y & 3;
  const uint8_t* nearest_row = at + (down == 3 ? stride : 0);
  const uint8_t* nearest_column = at + (right == 3 ? 1 : 0);
  const auto set = [&](int row, Pixels pixels) { out.rows[row] = pixels; };
  const auto blend = [&](int row, Pixels pixels) { out.rows[row] = mean(out.rows[row], pixels); };
  if (right == 0 && down == 0) {
    whole_pixels(at, stride, set);
  } else if (down == 0) {
    halves_across(at, stride, set);
    if (right != 2) whole_pixels(nearest_column, stride, blend);
  } else if (right == 0) {
    halves_down(at, stride, set);
    if (down != 2) whole_pixels(nearest_row, stride, blend);
  } else {
    if (right == 2 || down == 2) {
      centres(at, stride, down, out);
    } else {
      halves_across(nearest_row, stride, set);
    }
    if (right != 2) halves_down(nearest_column, stride, blend);
  }
}

LEAN_INLINE void predict_chroma(const Frame& frame, int x, int y, Vector vector, Chroma& out) {
  const ptrdiff_t stride = frame.stride;
  const uint8_t* at = frame.chroma + std::clamp(y / 2 + (vector.y >> 3), -8, frame.height / 2) * stride +
                      2 * std::clamp(x / 2 + (vector.x >> 3), -8, frame.width / 2);
  const int right = vector.x & 7;
  const int down = vector.y & 7;
  if (right == 0 && down == 0) return out.read(at, stride);
  Words across[5][2];
  for (int i = 0; i < 5; ++i, at += stride) {
    for (int side = 0; side < 2; ++side)
      across[i][side] =
          weigh(zip<8>(side, load_halves(at, 4 * stride), load_halves(at + 2, 4 * stride)), 8 - right, right);
  }
  const Words upper = all_words(8 - down);
  const Words lower = all_words(down);
  for (int i = 0; i < 4; ++i) {
    out.rows[i] = scaled_down(across[i][0] * upper + across[i + 1][0] * lower,
                              across[i][1] * upper + across[i + 1][1] * lower, 6);
  }
}

}  // namespace duelcast::h264::lean::LEAN_CORE
