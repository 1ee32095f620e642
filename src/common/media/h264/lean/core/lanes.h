// Vectors of 32 bytes. Nearly every operation treats their two halves apart, and alike.
#pragma once

#include <cstddef>
#include <cstdint>
#include <cstring>

#include "common/media/h264/lean/core/target.h"

namespace duelcast::h264::lean::LEAN_CORE {

using Half = __m128i;
// 32 numbers of 8 bits.
using Pixels = __m256i;
using Words = int16_t __attribute__((vector_size(32)));
using Ints = int32_t __attribute__((vector_size(32)));
using Longs = int64_t __attribute__((vector_size(32)));

template <class T>
LEAN_INLINE T load(const void* from) {
  T value;
  std::memcpy(&value, from, sizeof value);
  return value;
}
template <class T>
LEAN_INLINE void store(void* to, T value) {
  std::memcpy(to, &value, sizeof value);
}

LEAN_INLINE Half low_half(Pixels v) { return _mm256_castsi256_si128(v); }
LEAN_INLINE Half high_half(Pixels v) { return _mm256_extracti128_si256(v, 1); }
LEAN_INLINE Pixels join(Half low, Half high) { return _mm256_set_m128i(high, low); }
LEAN_INLINE Pixels twice(Half half) { return _mm256_broadcastsi128_si256(half); }

LEAN_INLINE Half load_8(const uint8_t* from) { return _mm_cvtsi64_si128(load<int64_t>(from)); }
LEAN_INLINE void store_8(uint8_t* to, Half v) { store<int64_t>(to, _mm_cvtsi128_si64(v)); }
LEAN_INLINE Pixels load_halves(const uint8_t* from, ptrdiff_t apart) {
  return join(load<Half>(from), load<Half>(from + apart));
}
LEAN_INLINE void store_halves(uint8_t* to, ptrdiff_t apart, Pixels v) {
  store(to, low_half(v));
  store(to + apart, high_half(v));
}

LEAN_INLINE Half counting() { return _mm_setr_epi8(0, 1, 2, 3, 4, 5, 6, 7, 8, 9, 10, 11, 12, 13, 14, 15); }
LEAN_INLINE Pixels all_pixels(int value) { return _mm256_set1_epi8(static_cast<int8_t>(value)); }
LEAN_INLINE Words all_words(int value) { return Words(_mm256_set1_epi16(static_cast<int16_t>(value))); }

// Takes pieces of so many bits from `a` and `b` in turn, out of the first or second 8 bytes of each half.
template <int bits, class V>
LEAN_INLINE V zip(int side, V a, V b) {
  const auto x = Pixels(a);
  const auto y = Pixels(b);
  if (bits == 8) return V(side ? _mm256_unpackhi_epi8(x, y) : _mm256_unpacklo_epi8(x, y));
  if (bits == 16) return V(side ? _mm256_unpackhi_epi16(x, y) : _mm256_unpacklo_epi16(x, y));
  if (bits == 32) return V(side ? _mm256_unpackhi_epi32(x, y) : _mm256_unpacklo_epi32(x, y));
  return V(side ? _mm256_unpackhi_epi64(x, y) : _mm256_unpacklo_epi64(x, y));
}

// Each byte of `places` names one of its half of `v`, or is kNowhere for 0.
inline constexpr uint8_t kNowhere = 128;
LEAN_INLINE Pixels pick(Pixels v, Pixels places) { return _mm256_shuffle_epi8(v, places); }

// The first or second 8 pixels of each half.
LEAN_INLINE Words widen(int side, Pixels v) { return Words(zip<8>(side, v, Pixels{})); }
LEAN_INLINE Words widen(Half v) { return Words(_mm256_cvtepu8_epi16(v)); }
// These clip to 0 and 255.
LEAN_INLINE Pixels narrow(Words first, Words second) {
  return _mm256_packus_epi16(Pixels(first), Pixels(second));
}
LEAN_INLINE Half narrow(Words v) { return _mm_packus_epi16(low_half(Pixels(v)), high_half(Pixels(v))); }

// Rounded up.
LEAN_INLINE Pixels mean(Pixels a, Pixels b) { return _mm256_avg_epu8(a, b); }
// The sum of absolute differences of each 8 pixels.
LEAN_INLINE Longs distances(Pixels a, Pixels b) { return Longs(_mm256_sad_epu8(a, b)); }
// The weighted sum of each two pixels.
LEAN_INLINE Words weigh(Pixels pairs, int first, int second) {
  return Words(_mm256_maddubs_epi16(pairs, Pixels(all_words(second * 256 + (first & 255)))));
}
// The sum of each two products.
LEAN_INLINE Ints dot(Words a, Words b) { return Ints(_mm256_madd_epi16(Pixels(a), Pixels(b))); }

LEAN_INLINE Words magnitude(Words v) { return Words(_mm256_abs_epi16(Pixels(v))); }
LEAN_INLINE Words with_sign_of(Words sign, Words v) {
  return Words(_mm256_sign_epi16(Pixels(v), Pixels(sign)));
}
// Both are unsigned, and the fraction is in 65,536ths.
LEAN_INLINE Words times_fraction(Words v, Words fraction) {
  return Words(_mm256_mulhi_epu16(Pixels(v), Pixels(fraction)));
}
LEAN_INLINE Words rounded_shift(Words v, int bits) {
  return Words(_mm256_mulhrs_epi16(Pixels(v), Pixels(all_words(1 << (15 - bits)))));
}
LEAN_INLINE Words saturated_sum(Words a, Words b) { return Words(_mm256_adds_epi16(Pixels(a), Pixels(b))); }
LEAN_INLINE Words within(Words limit, Words v) {
  return Words(_mm256_max_epi16(_mm256_min_epi16(Pixels(v), Pixels(limit)), Pixels(-limit)));
}
// -1 where it holds, and 0 elsewhere.
LEAN_INLINE Words less(Words a, Words b) { return Words(_mm256_cmpgt_epi16(Pixels(b), Pixels(a))); }
LEAN_INLINE Words choose(Words mask, Words yes, Words no) { return (mask & yes) | (~mask & no); }
LEAN_INLINE bool any(Words v) { return _mm256_movemask_epi8(_mm256_cmpeq_epi8(Pixels(v), Pixels{})) != -1; }
// A bit for each byte.
LEAN_INLINE uint32_t nonzero_bits(Pixels v) { return ~_mm256_movemask_epi8(_mm256_cmpeq_epi8(v, Pixels{})); }

LEAN_INLINE int total(Longs v) {
  const Half two = _mm_add_epi64(low_half(Pixels(v)), high_half(Pixels(v)));
  return _mm_cvtsi128_si32(_mm_add_epi64(two, _mm_unpackhi_epi64(two, two)));
}
// Each number becomes the sum of its half.
LEAN_INLINE Ints half_totals(Ints v) {
  v += Ints(_mm256_shuffle_epi32(Pixels(v), 0b01'00'11'10));
  return v + Ints(_mm256_shuffle_epi32(Pixels(v), 0b10'11'00'01));
}
LEAN_INLINE int total(Ints v) {
  const Ints halves = half_totals(v);
  return halves[0] + halves[4];
}

}  // namespace duelcast::h264::lean::LEAN_CORE
