// Codes a keyframe's macroblock of one colour without a search, if its neighbours predict that well enough.
#pragma once

#include "common/media/h264/lean/core/intra.h"

namespace duelcast::h264::lean::LEAN_CORE {

// Whether the 24 pixels above and the 16 to the left are all like the corner. Every mode then predicts that.
LEAN_INLINE bool has_even_rim(const uint8_t* block, ptrdiff_t stride) {
  const uint8_t corner = block[-stride - 1];
  uint64_t differs = 0;
  for (int x = 0; x < 24; x += 8) differs |= load<uint64_t>(block - stride + x) ^ corner * (UINT64_MAX / 255);
  for (int y = 0; y < 16; ++y) differs |= block[y * stride - 1] ^ corner;
  return differs == 0;
}

// False if it must be coded as usual.
inline bool code_blank(Site& site, const Frame& frame) {
  if (site.x == 0 || site.y == 0 || roughness(site.source) > 0) return false;
  const ptrdiff_t stride = frame.stride;
  uint8_t* luma = site.luma_in(frame);
  const bool even = site.above[1].exists() && has_even_rim(luma, stride);
  for (int block = 0; block < 4; ++block) {
    uint8_t* to = luma + 8 * (block / 2 * stride + block % 2);
    const Around has{true, true, block % 2 == 0 || (block == 1 && site.above[1].exists())};
    const int mean = even ? luma[-1] : *Rim<8>(to, stride, has).predict(flat).row(0);
    if (64 * std::abs(mean - *site.source.at(0, 0)) > site.steps(kQuiet8x8)) return false;
    for (int y = 0; y < 8; ++y) std::memset(to + y * stride, mean, 8);
  }
  begin_intra(site);
  Macroblock& own = *site.own;
  own.kind = Macroblock::intra_8x8;
  for (int block = 0; block < 4; ++block) {
    const int row = block / 2 * 2;
    const int column = block % 2 * 2;
    note_mode<8>(site, block, flat, std::min(own.row_modes[row], own.column_modes[column]));
  }
  code_intra_chroma(site, frame);
  return true;
}

}  // namespace duelcast::h264::lean::LEAN_CORE
