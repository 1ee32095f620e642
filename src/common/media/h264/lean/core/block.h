// A macroblock's pixels in vectors.
#pragma once

#include <algorithm>

#include "common/media/h264/lean/core.h"
#include "common/media/h264/lean/core/lanes.h"

namespace duelcast::h264::lean::LEAN_CORE {

// 16 bytes wide. Vector y holds the rows y and y + n, so each 8 bytes of it lie in another quarter.
template <int n>
struct Block {
  Pixels rows[n];

  LEAN_INLINE void read(const uint8_t* from, ptrdiff_t stride) {
    for (int y = 0; y < n; ++y) rows[y] = load_halves(from + y * stride, n * stride);
  }
  LEAN_INLINE void write(uint8_t* to, ptrdiff_t stride) const {
    for (int y = 0; y < n; ++y) store_halves(to + y * stride, n * stride, rows[y]);
  }
  const uint8_t* at(int x, int y) const {
    return reinterpret_cast<const uint8_t*>(&rows[y % n]) + y / n * 16 + x;
  }
};

using Luma = Block<8>;
// U and V take turns.
using Chroma = Block<4>;

// The sum of absolute differences in each quarter.
template <int n>
LEAN_INLINE Longs errors_of(const Block<n>& a, const Block<n>& b) {
  Longs sums{};
  for (int y = 0; y < n; ++y) sums += distances(a.rows[y], b.rows[y]);
  return sums;
}

// How far the pixels are from the means of their quarters.
LEAN_INLINE int roughness(const Luma& block) {
  const auto sums = Words(errors_of(block, Luma{}));
  const Pixels means = pick(Pixels(rounded_shift(sums, 6)), zip<64>(0, all_pixels(0), all_pixels(8)));
  Longs errors{};
  for (const Pixels& row : block.rows) errors += distances(row, means);
  return total(errors);
}

// Reads `width` pixels from x. Beyond the plane, its last column and row repeat.
template <int width>
LEAN_INLINE Half read_at_rim(const Plane& plane, int x, int y) {
  const int start = std::min(x, plane.width - width);
  const uint8_t* from = plane.row(std::min(y, plane.height - 1)) + start;
  const Half places = _mm_add_epi8(counting(), _mm_set1_epi8(x - start));
  return _mm_shuffle_epi8(width == 8 ? load_8(from) : load<Half>(from),
                          _mm_min_epu8(places, _mm_set1_epi8(width - 1)));
}

LEAN_INLINE bool is_inside(const Picture& picture, int x, int y) {
  return x + 16 <= picture.width() && y + 16 <= picture.height();
}

LEAN_INLINE void read_luma(const Picture& picture, int x, int y, Luma& block) {
  const Plane& plane = picture.planes[0];
  if (is_inside(picture, x, y)) return block.read(plane.row(y) + x, plane.stride);
  for (int i = 0; i < 8; ++i)
    block.rows[i] = join(read_at_rim<16>(plane, x, y + i), read_at_rim<16>(plane, x, y + i + 8));
}

LEAN_INLINE void read_chroma(const Picture& picture, int x, int y, Chroma& block) {
  const Plane u = picture.planes[1];
  const Plane v = picture.planes[2];
  const auto read_by = [&](auto row) {
    for (int i = 0; i < 4; ++i)
      block.rows[i] = zip<8>(0, join(row(u, i), row(u, i + 4)), join(row(v, i), row(v, i + 4)));
  };
  if (is_inside(picture, x, y)) {
    read_by([&](const Plane& plane, int i) {
      return load_8(plane.row(y / 2) + x / 2 + ptrdiff_t{i} * plane.stride);
    });
  } else {
    read_by([&](const Plane& plane, int i) { return read_at_rim<8>(plane, x / 2, y / 2 + i); });
  }
}

}  // namespace duelcast::h264::lean::LEAN_CORE
