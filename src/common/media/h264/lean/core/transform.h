// The integer transforms (8.5.12 and 8.5.13), on blocks that lie side by side: two of 8x8, or four of 4x4.
// Pixels have a vector for each row. Coefficients have one for each horizontal frequency.
#pragma once

#include "common/media/h264/lean/core/lanes.h"

namespace duelcast::h264::lean::LEAN_CORE {

// One round of a transposition: zips each vector with the one `apart` after it.
template <int bits, int apart, int n>
LEAN_INLINE void zip_rows(Words (&r)[n]) {
  Words zipped[n];
  for (int i = 0; i < n; ++i) {
    const int first = i / (2 * apart) * 2 * apart + i % (2 * apart) / 2;
    zipped[i] = zip<bits>(i % 2, r[first], r[first + apart]);
  }
  for (int i = 0; i < n; ++i) r[i] = zipped[i];
}

LEAN_INLINE void transpose(Words (&r)[8]) {
  zip_rows<16, 1>(r);
  zip_rows<32, 2>(r);
  zip_rows<64, 4>(r);
}

LEAN_INLINE void transpose(Words (&r)[4]) {
  zip_rows<16, 1>(r);
  zip_rows<32, 2>(r);
  zip_rows<64, 2>(r);
}

template <class V>
LEAN_INLINE void inverse_pass(V (&r)[4]) {
  const V even[] = {r[0] + r[2], r[0] - r[2]};
  const V odd[] = {r[1] + (r[3] >> 1), (r[1] >> 1) - r[3]};
  for (int i = 0; i < 2; ++i) {
    r[i] = even[i] + odd[i];
    r[3 - i] = even[i] - odd[i];
  }
}

LEAN_INLINE void forward_pass(Words (&r)[4]) {
  const Words sums[] = {r[0] + r[3], r[1] + r[2]};
  const Words gaps[] = {r[0] - r[3], r[1] - r[2]};
  r[0] = sums[0] + sums[1];
  r[1] = gaps[0] + gaps[0] + gaps[1];
  r[2] = sums[0] - sums[1];
  r[3] = gaps[0] - gaps[1] - gaps[1];
}

template <class V>
LEAN_INLINE V half_more(V v) {
  return v + (v >> 1);
}

template <class V>
LEAN_INLINE void inverse_pass(V (&r)[8]) {
  V even[] = {r[0], r[2], r[4], r[6]};
  inverse_pass(even);
  const V a = r[5] - r[3] - half_more(r[7]);
  const V b = r[1] + r[7] - half_more(r[3]);
  const V c = r[7] - r[1] + half_more(r[5]);
  const V d = r[3] + r[5] + half_more(r[1]);
  const V odd[] = {d - (a >> 2), (b >> 2) - c, b + (c >> 2), a + (d >> 2)};
  for (int i = 0; i < 4; ++i) {
    r[i] = even[i] + odd[i];
    r[7 - i] = even[i] - odd[i];
  }
}

// The steps of the inverse, taken backwards.
LEAN_INLINE void forward_pass(Words (&r)[8]) {
  Words even[4];
  Words odd[4];
  for (int i = 0; i < 4; ++i) {
    even[i] = r[i] + r[7 - i];
    odd[i] = r[i] - r[7 - i];
  }
  const Words a = odd[3] - (odd[0] >> 2);
  const Words b = odd[2] + (odd[1] >> 2);
  const Words c = (odd[2] >> 2) - odd[1];
  const Words d = odd[0] + (odd[3] >> 2);
  r[0] = (even[0] + even[3]) + (even[1] + even[2]);
  r[1] = b - c + half_more(d);
  r[2] = (even[0] - even[3]) + ((even[1] - even[2]) >> 1);
  r[3] = d - a - half_more(b);
  r[4] = (even[0] + even[3]) - (even[1] + even[2]);
  r[5] = a + d + half_more(c);
  r[6] = ((even[0] - even[3]) >> 1) - (even[1] - even[2]);
  r[7] = b + c - half_more(a);
}

template <int n>
LEAN_INLINE void transform(Words (&r)[n]) {
  forward_pass(r);
  transpose(r);
  forward_pass(r);
}

template <int n>
LEAN_INLINE void transform_back(Words (&r)[n]) {
  inverse_pass(r);
  transpose(r);
  inverse_pass(r);
  for (Words& row : r) row = rounded_shift(row, 6);
}

}  // namespace duelcast::h264::lean::LEAN_CORE
