// The nine ways to predict a 4x4 or 8x8 block from the pixels around it (8.3.1.2 and 8.3.2.2).
// Those pixels form one line, the rim: up the left side, through the corner at place 0, and along the top. In
// every mode but the mean, a predicted pixel is one of the rim, or a blend of two or three neighbours there.
#pragma once

#include <algorithm>
#include <array>

#include "common/media/h264/lean/core/lanes.h"

namespace duelcast::h264::lean::LEAN_CORE {

enum Mode : int8_t {
  vertical,
  horizontal,
  flat,
  down_left,
  down_right,
  vertical_right,
  horizontal_down,
  vertical_left,
  horizontal_up
};
inline constexpr int kModes = 9;

// The corner's byte in a vector that holds the rim.
inline constexpr int kCorner = 9;

// One tap is the pixel at `place`, two are that and the next, and three are centred on it.
struct Blend {
  int taps;
  int place;
};

constexpr Blend blend_for(int mode, int n, int x, int y) {
  switch (mode) {
    case vertical:
      return {1, 1 + x};
    case down_left:
      return {3, 2 + x + y};
    case down_right:
      return {3, x - y};
    case vertical_right:
      return 2 * x < y ? Blend{3, 2 * x - y + 1} : Blend{2 + y % 2, x - y / 2};
    case horizontal_down:
      return 2 * y < x ? Blend{3, x - 2 * y - 1} : Blend{2 + x % 2, (x + 1) / 2 - y - 1};
    case vertical_left:
      return {2 + y % 2, 1 + x + (y + 1) / 2};
    case horizontal_up:
      return x + 2 * y > 2 * n - 3 ? Blend{2, -n - 1} : Blend{2 + x % 2, -2 - y - x / 2};
    default:
      return {1, -1 - y};
  }
}

// The pixels that a mode takes from the blends with one number of taps. They lie within 16 bytes.
struct Picks {
  alignas(32) std::array<uint8_t, 64> places;
  bool used;
  int start;
};

constexpr Picks picks_for(int mode, int n, int taps) {
  Picks picks{.start = 16};
  picks.places.fill(kNowhere);
  for (int i = 0; i < n * n; ++i) {
    const Blend blend = blend_for(mode, n, i % n, i / n);
    if (blend.taps != taps) continue;
    picks.places[i] = kCorner + blend.place;
    picks.used = true;
    picks.start = std::min(picks.start, kCorner + blend.place);
  }
  for (uint8_t& place : picks.places) place -= place == kNowhere ? 0 : picks.start;
  return picks;
}

template <int n>
inline constexpr auto kModePicks = [] {
  std::array<std::array<Picks, 3>, kModes> all{};
  for (int mode = 0; mode < kModes; ++mode)
    all[mode] = {picks_for(mode, n, 1), picks_for(mode, n, 2), picks_for(mode, n, 3)};
  return all;
}();

// A block's pixels, row after row. Those of a 4x4 block are followed by zeros.
template <int n>
struct Square {
  static constexpr int kParts = n / 4;
  Pixels parts[kParts];

  const uint8_t* row(int y) const { return reinterpret_cast<const uint8_t*>(parts) + n * y; }

  LEAN_INLINE static Square at(const uint8_t* from, ptrdiff_t stride) {
    const auto four = [&](int y) { return load<int32_t>(from + y * stride); };
    const auto eight = [&](int y) { return load<int64_t>(from + y * stride); };
    if constexpr (n == 4) {
      return {{Pixels(Ints{four(0), four(1), four(2), four(3)})}};
    } else {
      return {{Pixels(Longs{eight(0), eight(1), eight(2), eight(3)}),
               Pixels(Longs{eight(4), eight(5), eight(6), eight(7)})}};
    }
  }
  LEAN_INLINE Longs errors_from(const Square& other) const {
    Longs sums{};
    for (int i = 0; i < kParts; ++i) sums += distances(parts[i], other.parts[i]);
    return sums;
  }
};

// Which neighbours of a block have been decoded.
struct Around {
  bool left;
  bool top;
  bool top_right;
};

template <int n>
class Rim {
 public:
  // A side that is missing is read from the frame's margin, and no allowed mode uses it.
  LEAN_INLINE Rim(const uint8_t* block, ptrdiff_t stride, Around has) {
    Pixels line = read(block, stride, has);
    if (n == 8) line = with_ends_repeated(smoothed(line));
    blends_[0] = line;
    blends_[1] = mean(line, next(line));
    blends_[2] = smoothed(line);
    const int left = sum_from(kCorner - n);
    const int top = sum_from(kCorner + 1);
    mean_ = has.left || has.top ? ((has.left ? left : top) + (has.top ? top : left) + n) / (2U * n) : 128;
  }

  LEAN_INLINE Square<n> predict(int mode) const {
    Square<n> square{};
    for (int part = 0; part < Square<n>::kParts; ++part) {
      if (mode == flat)
        square.parts[part] = n == 8 ? all_pixels(mean_) : join(low_half(all_pixels(mean_)), Half{});
      for (int i = 0; i < 3; ++i) {
        const Picks& picks = kModePicks<n>[mode][i];
        if (mode != flat && picks.used)
          square.parts[part] |=
              pick(twice(load<Half>(bytes(i) + picks.start)), load<Pixels>(&picks.places[32 * part]));
      }
    }
    return square;
  }

 private:
  LEAN_INLINE static Pixels read(const uint8_t* block, ptrdiff_t stride, Around has) {
    uint64_t left = 0;
    for (int y = 0; y < 8; ++y) left |= uint64_t{block[std::min(y, n - 1) * stride - 1]} << 8 * (7 - y);
    // Without a corner, the nearest pixel of the side that exists stands in.
    const uint8_t corner = block[(has.top ? -stride : 0) - has.left];
    const Half last = _mm_set1_epi8(has.top_right ? 2 * n - 1 : n - 1);
    const Half row = _mm_unpacklo_epi64(load_8(block - stride), load_8(block - stride + 8));
    const Half top = _mm_shuffle_epi8(row, _mm_min_epu8(last, counting()));
    const Half start = _mm_set_epi64x(left >> 56 | corner << 8, left << 8);
    return with_ends_repeated(
        join(start | _mm_slli_si128(top, kCorner + 1), _mm_srli_si128(top, 15 - kCorner)));
  }

  LEAN_INLINE static Pixels next(Pixels line) {
    return _mm256_alignr_epi8(join(high_half(line), Half{}), line, 1);
  }
  LEAN_INLINE static Pixels previous(Pixels line) {
    return _mm256_alignr_epi8(line, join(Half{}, low_half(line)), 15);
  }
  // (a + 2b + c + 2) / 4, without leaving 8 bits.
  LEAN_INLINE static Pixels smoothed(Pixels line) { return mean(line, ~mean(~previous(line), ~next(line))); }
  LEAN_INLINE static Pixels with_ends_repeated(Pixels line) {
    return pick(line, _mm256_setr_epi8(1, 1, 2, 3, 4, 5, 6, 7, 8, 9, 10, 11, 12, 13, 14, 15, 0, 1, 2, 3, 4, 5,
                                       6, 7, 8, 9, 9, 9, 9, 9, 9, 9));
  }

  const uint8_t* bytes(int i) const { return reinterpret_cast<const uint8_t*>(&blends_[i]); }
  LEAN_INLINE int sum_from(int start) const {
    const Half pixels =
        n == 8 ? load_8(bytes(0) + start) : _mm_cvtsi32_si128(load<int32_t>(bytes(0) + start));
    return _mm_cvtsi128_si32(_mm_sad_epu8(pixels, Half{}));
  }

  // With one, two and three taps.
  Pixels blends_[3];
  int mean_;
};

}  // namespace duelcast::h264::lean::LEAN_CORE
