// The whole core.
#pragma once

#include "common/media/h264/lean/core/census.h"
#include "common/media/h264/lean/core/slice_coder.h"
#include "common/media/h264/lean/core/tracker.h"

namespace duelcast::h264::lean::LEAN_CORE {

inline std::array<char, 384> pixels_of(const Picture& source, int column, int row) {
  struct {
    Luma luma;
    Chroma chroma;
  } pixels;
  read_luma(source, 16 * column, 16 * row, pixels.luma);
  read_chroma(source, 16 * column, 16 * row, pixels.chroma);
  return std::bit_cast<std::array<char, 384>>(pixels);
}

inline constexpr Core kEntries{code_slice, pixels_of, count_levels, track};

}  // namespace duelcast::h264::lean::LEAN_CORE
