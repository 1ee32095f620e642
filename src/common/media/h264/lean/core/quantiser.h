// From coefficients to the whole numbers of steps that are sent, their levels, and back (8.5.9).
#pragma once

#include <array>
#include <bit>

#include "common/media/h264/lean/core.h"
#include "common/media/h264/lean/core/transform.h"

namespace duelcast::h264::lean::LEAN_CORE {

// Table 8-15.
constexpr int chroma_qp(int qp) {
  constexpr uint8_t kFrom30[] = {29, 30, 31, 32, 32, 33, 34, 34, 35, 35, 36,
                                 36, 37, 37, 37, 38, 38, 38, 39, 39, 39, 39};
  return qp < 30 ? qp : kFrom30[qp - 30];
}

// What a decoder multiplies a level by, at the frequencies u and v of a block with the side n.
constexpr int step_of(int n, int qp, int u, int v) {
  constexpr int kSmall[6][3] = {{10, 13, 16}, {11, 14, 18}, {13, 16, 20},
                                {14, 18, 23}, {16, 20, 25}, {18, 23, 29}};
  constexpr int kLarge[6][6] = {{20, 18, 32, 19, 25, 24}, {22, 19, 35, 21, 28, 26}, {26, 23, 42, 24, 33, 31},
                                {28, 25, 45, 26, 35, 33}, {32, 28, 51, 30, 40, 38}, {36, 32, 58, 34, 46, 43}};
  constexpr int kColumn[4][4] = {{0, 3, 4, 3}, {3, 1, 5, 1}, {4, 5, 2, 5}, {3, 1, 5, 1}};
  return n == 4 ? kSmall[qp % 6][u % 2 + v % 2] << qp / 6
                : kLarge[qp % 6][kColumn[u % 4][v % 4]] << (qp / 6 - 2);
}

// Both repeat after four frequencies.
struct Steps {
  alignas(32) uint16_t size[4][16];
  // The fraction that turns a coefficient into 16ths of a step.
  alignas(32) uint16_t inverse[4][16];
};

template <int n>
inline constexpr auto kSteps = [] {
  // By how much a pass there and back enlarges each frequency, in 32nds.
  constexpr std::array<int64_t, 4> kGain =
      n == 4 ? std::array<int64_t, 4>{128, 160, 128, 160} : std::array<int64_t, 4>{256, 289, 160, 289};
  std::array<Steps, kCoarsestQp - kFinestQp + 1> all{};
  for (int qp = kFinestQp; qp <= kCoarsestQp; ++qp) {
    for (int u = 0; u < 4; ++u) {
      for (int v = 0; v < 16; ++v) {
        const int step = step_of(n, qp, u, v);
        all[qp - kFinestQp].size[u][v] = step;
        all[qp - kFinestQp].inverse[u][v] = (int64_t{1} << 36) / (kGain[u] * kGain[v % 4] * step);
      }
    }
  }
  return all;
}();

template <int n>
LEAN_INLINE const Steps& steps_at(int qp) {
  return kSteps<n>[qp - kFinestQp];
}

// The zigzag in which levels are sent (8.5.6 and 8.5.7), as places among a block's words.
template <int n>
inline constexpr auto kScan = [] {
  std::array<uint8_t, size_t{n} * n> places{};
  size_t next = 0;
  for (int diagonal = 0; diagonal < 2 * n - 1; ++diagonal) {
    for (int along = 0; along <= diagonal; ++along) {
      const int v = diagonal % 2 == 1 ? along : diagonal - along;
      if (v < n && diagonal - v < n) places[next++] = 16 * (diagonal - v) + v;
    }
  }
  return places;
}();

// One block's levels, ready to be written.
struct Levels {
  // A bit for each that is not 0, in the order of the scan.
  uint64_t map;
  const int16_t* words;
};

// For each 16 bits of a half's maps and each two vectors of levels: where those hold the bits' levels.
template <int n>
inline constexpr auto kScanPicks = [] {
  std::array<std::array<std::array<uint8_t, 16>, n / 2>, n / 2> picks{};
  for (int bit = 0; bit < 8 * n; ++bit) {
    const int u = kScan<n>[bit % (n * n)] / 16;
    const int column = kScan<n>[bit % (n * n)] % 16 + bit / (n * n) * n;
    for (int pair = 0; pair < n / 2; ++pair)
      picks[bit / 16][pair][bit % 16] = pair == u / 2 ? u % 2 * 8 + column : kNowhere;
  }
  return picks;
}();

// For each half, the map of its 8x8 block, or those of its two 4x4 blocks.
template <int n>
LEAN_INLINE std::array<uint64_t, 2> maps_of(const Words (&levels)[n]) {
  Pixels pairs[n / 2];
  for (int i = 0; i < n / 2; ++i)
    pairs[i] = _mm256_packs_epi16(Pixels(levels[2 * i]), Pixels(levels[2 * i + 1]));
  std::array<uint64_t, 2> maps{};
  for (int part = 0; part < n / 2; ++part) {
    Pixels scanned{};
    for (int i = 0; i < n / 2; ++i)
      scanned |= pick(pairs[i], twice(load<Half>(kScanPicks<n>[part][i].data())));
    const uint64_t bits = nonzero_bits(scanned);
    maps[0] |= (bits & 0xffff) << 16 * part;
    maps[1] |= (bits >> 16) << 16 * part;
  }
  return maps;
}

// Turns coefficients into levels, rounding up from `16 - rounding` 16ths of a step. Gives the squared error
// that those levels mend, in 16ths of a squared step, to be summed over each block's columns.
template <int n>
LEAN_INLINE Ints quantise(Words (&r)[n], const Steps& steps, int rounding) {
  Ints mended{};
  for (int u = 0; u < n; ++u) {
    const Words exact = times_fraction(magnitude(r[u]), load<Words>(steps.inverse[u % 4]));
    const Words level = (exact + all_words(rounding)) >> 4;
    mended += dot(level, exact + exact - (level << 4));
    r[u] = with_sign_of(r[u], level);
  }
  return mended;
}

template <int n>
LEAN_INLINE void dequantise(Words (&r)[n], const Steps& steps) {
  for (int u = 0; u < n; ++u) r[u] *= load<Words>(steps.size[u % 4]);
}

// By how much a block's levels mend more than their bits cost, in 256ths of a squared step. `price` is in
// 64ths of a squared step for a bit.
LEAN_INLINE int gain_of(uint64_t map, int mended, int price) {
  // Each level costs bits, and so does each place in the scan up to the last.
  const int quarter_bits = 4 + 14 * std::popcount(map) + 2 * static_cast<int>(std::bit_width(map));
  return 16 * mended - price * quarter_bits;
}

}  // namespace duelcast::h264::lean::LEAN_CORE
