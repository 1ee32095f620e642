// H.264 forbids levels that take a decoder's inverse transform beyond 16 bits (8.5.12 and 8.5.13), and
// decoders differ in what they make of them. A coarse quantiser's errors can add up to that in a harsh block.
#pragma once

#include <algorithm>
#include <cstdlib>

#include "common/media/h264/lean/core/quantiser.h"

namespace duelcast::h264::lean::LEAN_CORE {

// Decoders add 32 for the last rounding.
inline constexpr int kLargestWord = INT16_MAX - 32;
// Its step is 20, so all the errors of a block move no pixel by the 257 that an overflow takes.
inline constexpr int kCoarsestSafeQp = 30;

// A number, with the largest magnitude that came up on the way to it.
struct Watched {
  int value = 0;
  int peak = 0;

  static Watched of(int value, int peak = 0) { return {value, std::max(peak, std::abs(value))}; }
  Watched operator+(Watched other) const { return of(value + other.value, std::max(peak, other.peak)); }
  Watched operator-(Watched other) const { return of(value - other.value, std::max(peak, other.peak)); }
  Watched operator>>(int bits) const { return {value >> bits, peak}; }
};

// Calls back with the frequencies u and v of each level, and the coefficient that a decoder makes of it.
template <int n>
LEAN_INLINE void for_coefficients(Levels levels, const Steps& steps, auto take) {
  for (uint64_t left = levels.map; left != 0; left &= left - 1) {
    const int place = kScan<n>[std::countr_zero(left)];
    take(place / 16, place % 16, levels.words[place] * steps.size[place / 16 % 4][place % 16]);
  }
}

template <int n>
[[gnu::noinline]] int peak_of_inverse(Levels levels, const Steps& steps) {
  Watched rows[n][n];
  for_coefficients<n>(levels, steps, [&](int u, int v, int value) { rows[v][u] = Watched::of(value); });
  for (auto& row : rows) inverse_pass(row);
  int peak = 0;
  for (int x = 0; x < n; ++x) {
    Watched column[n];
    for (int v = 0; v < n; ++v) column[v] = rows[v][x];
    inverse_pass(column);
    for (const Watched& pixel : column) peak = std::max(peak, pixel.peak);
  }
  return peak;
}

template <int n>
LEAN_INLINE bool overflows(Levels levels, const Steps& steps) {
  int sum = 0;
  for_coefficients<n>(levels, steps, [&](int /*u*/, int /*v*/, int value) { sum += std::abs(value); });
  // A pass weighs no coefficient by more than 1 at a side of 4, or 1.5 at 8. The rest is for rounding.
  const int bound = sum * (n == 4 ? 5 : 10) / 4;
  return bound > kLargestWord && peak_of_inverse<n>(levels, steps) > kLargestWord;
}

}  // namespace duelcast::h264::lean::LEAN_CORE
