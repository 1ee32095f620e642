// Which edges the deblocking filter smooths, and how strongly (8.7.2.1).
#pragma once

#include <cstdlib>

#include "common/media/h264/lean/core/edge_filter.h"
#include "common/media/h264/lean/core/quantiser.h"

namespace duelcast::h264::lean::LEAN_CORE {

template <bool upright, int n>
[[gnu::noinline]] void filter_edge(uint8_t* block, ptrdiff_t stride, int offset, int qp, int first,
                                   int second) {
  if (upright) {
    filter_vertical_edge<n>(block + offset, stride, {qp, {first, second}});
  } else {
    filter_horizontal_edge<n>(block + offset * n / 8 * stride, stride, {qp, {first, second}});
  }
}

// The edges of one direction. `other` is the macroblock before the first of them.
template <bool upright>
LEAN_INLINE void deblock_edges(const Macroblock& own, const Macroblock& other, uint8_t* luma, uint8_t* chroma,
                               ptrdiff_t stride) {
  // How far apart the bits of two 8x8 blocks are in a pattern.
  constexpr int kAcross = upright ? 1 : 2;
  constexpr int kAlong = upright ? 2 : 1;
  const auto between = [&](const Macroblock& before, int offset, int least) {
    const int coded = own.luma_pattern | before.luma_pattern >> kAcross;
    if ((least | (coded & (1 | 1 << kAlong))) == 0) return;
    const int first = std::max(least, 2 * (coded & 1));
    const int second = std::max(least, 2 * (coded >> kAlong & 1));
    filter_edge<upright, 8>(luma, stride, offset, (own.qp + before.qp + 1) / 2, first, second);
    filter_edge<upright, 4>(chroma, stride, offset, (chroma_qp(own.qp) + chroma_qp(before.qp) + 1) / 2, first,
                            second);
  };
  if (other.exists()) {
    const int moved_apart =
        (std::abs(own.vector.x - other.vector.x) | std::abs(own.vector.y - other.vector.y)) >= 4;
    between(other, 0, own.is_intra() || other.is_intra() ? kStrongest : moved_apart);
  }
  if (own.kind == Macroblock::intra_4x4) filter_edge<upright, 8>(luma, stride, 4, own.qp, 3, 3);
  between(own, 8, own.is_intra() ? 3 : 0);
  if (own.kind == Macroblock::intra_4x4) filter_edge<upright, 8>(luma, stride, 12, own.qp, 3, 3);
}

inline void deblock_row(const Frame& frame, int row, const Macroblock* own, const Macroblock* above) {
  const ptrdiff_t stride = frame.stride;
  uint8_t* luma = frame.luma + 16 * row * stride;
  uint8_t* chroma = frame.chroma + 8 * row * stride;
  for (int x = 0; x < frame.width; x += 16, ++own, ++above) {
    deblock_edges<true>(*own, own[-1], luma + x, chroma + x, stride);
    deblock_edges<false>(*own, *above, luma + x, chroma + x, stride);
  }
}

}  // namespace duelcast::h264::lean::LEAN_CORE
