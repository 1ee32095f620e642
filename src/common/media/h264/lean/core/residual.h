// Codes what a prediction has missed, and adds to the prediction what a decoder will make of that.
#pragma once

#include <cstdlib>

#include "common/media/h264/lean/core/site.h"

namespace duelcast::h264::lean::LEAN_CORE {

// How readily levels are sent: the arguments of `quantise` and `gain_of`.
struct Thrift {
  int rounding;
  int price;
};

inline constexpr Thrift kIntraThrift{.rounding = 5, .price = 4};
// For text, and for the colour of intra macroblocks.
inline constexpr Thrift kGenerousThrift{.rounding = 7, .price = 4};
inline constexpr Thrift kInterThrift{.rounding = 4, .price = 7};

// The upper and lower 8x8 blocks on one side of an inter macroblock.
template <int side, bool decoded>
void code_luma_side(Site& site, Luma& picture) {
  const Steps& steps = steps_at<8>(site.qp);
  Words r[8];
  for (int y = 0; y < 8; ++y) r[y] = weigh(zip<8>(side, site.source.rows[y], picture.rows[y]), 1, -1);
  transform(r);
  const Ints mended = half_totals(quantise(r, steps, kInterThrift.rounding));
  if (gain_of(1, std::max(mended[0], mended[4]), kInterThrift.price) <= 0) return;
  const auto maps = maps_of(r);
  const int16_t* words = keep(r, site.luma_words + 8 * side);
  site.luma_levels[side] = {maps[0], words};
  site.luma_levels[side + 2] = {maps[1], words + 8};
  const int upper =
      gain_of(maps[0], mended[0], kInterThrift.price) > 0 && site.may_send<8>(site.luma_levels[side]);
  const int lower =
      gain_of(maps[1], mended[4], kInterThrift.price) > 0 && site.may_send<8>(site.luma_levels[side + 2]);
  if (upper + lower == 0) return;
  site.own->luma_pattern |= (upper + 4 * lower) << side;
  site.own->luma_coded |= (0x33 * upper + 0x3300 * lower) << 2 * side;
  if (!decoded) return;

  dequantise(r, steps);
  transform_back(r);
  const auto sent = Words(Longs{-upper, -upper, -lower, -lower});
  for (int y = 0; y < 8; ++y) {
    Words sides[] = {widen(0, picture.rows[y]), widen(1, picture.rows[y])};
    sides[side] += r[y] & sent;
    picture.rows[y] = narrow(sides[0], sides[1]);
  }
}

// The transform of a chroma plane's four DC coefficients, which is its own inverse (8.5.11.1).
LEAN_INLINE std::array<int, 4> transform_dc(int a, int b, int c, int d) {
  return {a + b + c + d, a - b + c - d, a + b - c - d, a - b - c + d};
}

// Replaces one plane's residual by its decoded form.
LEAN_INLINE void code_chroma_plane(Site& site, int plane, Thrift thrift, Words (&r)[4]) {
  const Steps& steps = steps_at<4>(chroma_qp(site.qp));
  transform(r);
  int coded = 0;
  int16_t* dc = site.chroma_dc[plane];
  const auto sums = transform_dc(r[0][0], r[0][4], r[0][8], r[0][12]);
  for (int i = 0; i < 4; ++i) {
    const int level = ((std::abs(sums[i]) * steps.inverse[0][0] >> 17) + thrift.rounding) >> 4;
    dc[i] = sums[i] < 0 ? -level : level;
    coded |= level != 0 ? kDcCoded : 0;
  }

  r[0] &= Words(Longs{} + ~int64_t{0xffff});
  const int mended = total(quantise(r, steps, thrift.rounding));
  // Any level beside the DC costs a flag for each block.
  if (mended > 5 * thrift.price) {
    const auto maps = maps_of(r);
    const int16_t* words = keep(r, site.chroma_words[plane]);
    for (int i = 0; i < 4; ++i) {
      const uint64_t map = (maps[i / 2] >> i % 2 * 16 & 0xffff) >> 1;
      site.chroma_levels[plane][i] = {map, words + 4 * i};
      coded |= (map != 0) << i;
    }
    dequantise(r, steps);
  } else {
    for (Words& row : r) row = Words{};
  }
  site.own->chroma_coded[plane] = coded;
  if (coded == 0) return;
  const auto means = transform_dc(dc[0], dc[1], dc[2], dc[3]);
  const auto scaled = [&](int i) { return (means[i] * steps.size[0][0] >> 1) & 0xffff; };
  r[0] |= Words(Longs{scaled(0), scaled(1), scaled(2), scaled(3)});
  transform_back(r);
}

inline void code_chroma(Site& site, Thrift thrift, Chroma& picture) {
  Words decoded[2][4];
  for (int plane = 0; plane < 2; ++plane) {
    Words r[4];
    for (int y = 0; y < 4; ++y) {
      decoded[plane][y] = weigh(picture.rows[y], 1 - plane, plane);
      r[y] = weigh(site.source_chroma.rows[y], 1 - plane, plane) - decoded[plane][y];
    }
    code_chroma_plane(site, plane, thrift, r);
    for (int y = 0; y < 4; ++y) decoded[plane][y] += r[y];
  }
  const int coded = site.own->chroma_coded[0] | site.own->chroma_coded[1];
  site.own->chroma_pattern = (coded != 0) + (coded % kDcCoded != 0);
  for (int y = 0; y < 4; ++y)
    picture.rows[y] = zip<8>(0, narrow(decoded[0][y], Words{}), narrow(decoded[1][y], Words{}));
}

}  // namespace duelcast::h264::lean::LEAN_CORE
