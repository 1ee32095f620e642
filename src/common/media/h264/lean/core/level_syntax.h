// Writes a macroblock's levels (7.3.5.3).
#pragma once

#include "common/media/h264/lean/core/cabac.h"
#include "common/media/h264/lean/core/site.h"

namespace duelcast::h264::lean::LEAN_CORE {

// A kind of block, and its first context for each kind of decision (tables 9-34 and 9-40).
struct BlockSyntax {
  int levels;
  const uint8_t* scan;
  int coded;
  int nonzero;
  int last;
  int size;
};

inline constexpr uint8_t kDcScan[] = {0, 1, 2, 3};
inline constexpr BlockSyntax kLuma4x4{16, kScan<4>.data(), 93, 134, 195, 247};
inline constexpr BlockSyntax kChromaDc{4, kDcScan, 97, 149, 210, 257};
inline constexpr BlockSyntax kChromaAc{15, kScan<4>.data() + 1, 101, 152, 213, 266};
inline constexpr BlockSyntax kLuma8x8{64, kScan<8>.data(), 0, 402, 417, 426};

// For each place in the scan, the contexts of its two flags.
template <const BlockSyntax& syntax>
inline constexpr auto kMapContexts = [] {
  std::array<uint16_t, 2 * syntax.levels - 2> contexts{};
  for (int i = 0; i + 1 < syntax.levels; ++i) {
    contexts[2 * i] = syntax.nonzero + (syntax.levels == 64 ? kNonzeroContexts[i] : i);
    contexts[2 * i + 1] = syntax.last + (syntax.levels == 64 ? kLastContexts[i] : i);
  }
  return contexts;
}();

// First which levels are not 0, and then those, from the last to the first.
template <const BlockSyntax& syntax>
LEAN_INLINE void put_levels(Cabac& out, Levels levels) {
  const int last = 63 - std::countl_zero(levels.map);
  // Each place has a flag, and if that is set another, for whether it is the last. The loop takes both kinds
  // alike, because a branch between them could not be foreseen.
  const int end = std::min(2 * last + 2, 2 * syntax.levels - 2);
  const uint64_t flags[] = {levels.map, uint64_t{1} << last};
  for (int step = 0; step < end;) {
    const bool flag = flags[step & 1] >> (step >> 1) & 1;
    out.put(kMapContexts<syntax>[step], flag);
    step += 2 - ((levels.map >> (step >> 1) | step) & 1);
  }
  int ones = 0;
  int larger = 0;
  for (uint64_t left = levels.map; left != 0;) {
    const int i = 63 - std::countl_zero(left);
    left ^= uint64_t{1} << i;
    const int level = levels.words[syntax.scan[i]];
    const int size = std::abs(level);
    out.put(syntax.size + (larger > 0 ? 0 : std::min(4, 1 + ones)), size > 1);
    ++ones;
    if (size > 1) {
      constexpr int kLongestUnary = 15;
      const int context = syntax.size + 5 + std::min(4, larger++);
      for (int n = 2; n <= std::min(size, kLongestUnary - 1); ++n) out.put(context, n < size);
      if (size >= kLongestUnary) out.put_golomb(size - kLongestUnary, 0);
    }
    out.put_plain(level < 0, 1);
  }
}

// Takes a bit for each block of a macroblock, which has `side` in a row. Gives that of the block to the left
// of `place`, and twice that of the block above.
template <int side>
LEAN_INLINE int neighbour_bits(int place, int own, int left, int above) {
  const int a = place % side > 0 ? own >> (place - 1) : left >> (place + side - 1);
  const int b = place >= side ? own >> (place - side) : above >> (place + side * (side - 1));
  return (a & 1) + 2 * (b & 1);
}

// To an intra macroblock, all outside the picture counts as having levels (9.3.3.1.1.9).
LEAN_INLINE int coded_bits(const Site& site, const Macroblock& other, int bits) {
  return !other.exists() && site.own->is_intra() ? 0xffff : bits;
}

LEAN_INLINE void put_luma_levels(Cabac& out, const Site& site) {
  const Macroblock& own = *site.own;
  if (own.kind != Macroblock::intra_4x4) {
    for (unsigned left = own.luma_pattern; left != 0; left &= left - 1)
      put_levels<kLuma8x8>(out, site.luma_levels[std::countr_zero(left)]);
    return;
  }
  const int left = coded_bits(site, site.left(), site.left().luma_coded);
  const int above = coded_bits(site, *site.above, site.above->luma_coded);
  for (int block = 0; block < 16; ++block) {
    if ((own.luma_pattern >> block / 4 & 1) == 0) continue;
    const bool coded = own.luma_coded >> kBlockPlaces[block] & 1;
    out.put(kLuma4x4.coded + neighbour_bits<4>(kBlockPlaces[block], own.luma_coded, left, above), coded);
    if (coded) put_levels<kLuma4x4>(out, site.luma_levels[block]);
  }
}

LEAN_INLINE void put_chroma_levels(Cabac& out, const Site& site) {
  const Macroblock& own = *site.own;
  int left[2];
  int above[2];
  for (int plane = 0; plane < 2; ++plane) {
    left[plane] = coded_bits(site, site.left(), site.left().chroma_coded[plane]);
    above[plane] = coded_bits(site, *site.above, site.above->chroma_coded[plane]);
    Levels dc{0, site.chroma_dc[plane]};
    for (int i = 0; i < 4; ++i) dc.map |= (dc.words[i] != 0) << i;
    out.put(kChromaDc.coded + (left[plane] / kDcCoded & 1) + 2 * (above[plane] / kDcCoded & 1), dc.map != 0);
    if (dc.map != 0) put_levels<kChromaDc>(out, dc);
  }
  if (own.chroma_pattern < 2) return;
  for (int i = 0; i < 8; ++i) {
    const int plane = i / 4;
    const int block = i % 4;
    const bool coded = own.chroma_coded[plane] >> block & 1;
    out.put(kChromaAc.coded + neighbour_bits<2>(block, own.chroma_coded[plane], left[plane], above[plane]),
            coded);
    if (coded) put_levels<kChromaAc>(out, site.chroma_levels[plane][block]);
  }
}

[[gnu::noinline]] inline void put_all_levels(Cabac& coder, const Site& site) {
  Cabac out = coder;
  put_luma_levels(out, site);
  if (site.own->chroma_pattern > 0) put_chroma_levels(out, site);
  coder = out;
}

}  // namespace duelcast::h264::lean::LEAN_CORE
