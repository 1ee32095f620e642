// The deblocking filter's arithmetic (8.7.2), on 16 lines across one edge.
#pragma once

#include "common/media/h264/lean/core/transform.h"

namespace duelcast::h264::lean::LEAN_CORE {

// Tables 8-16 and 8-17, from QP 16.
inline constexpr uint8_t kAlpha[] = {4,  4,  5,   6,   7,   8,   9,   10,  12,  13,  15,  17,
                                     20, 22, 25,  28,  32,  36,  40,  45,  50,  56,  63,  71,
                                     80, 90, 101, 113, 127, 144, 162, 182, 203, 226, 255, 255};
inline constexpr uint8_t kBeta[] = {2,  2,  2,  3,  3,  3,  3,  4,  4,  4,  6,  6,  7,  7,  8,  8,  9,  9,
                                    10, 10, 11, 11, 12, 12, 13, 13, 14, 14, 15, 15, 16, 16, 17, 17, 18, 18};
inline constexpr uint8_t kLargestChange[3][36] = {
    {0, 0, 0, 0, 0, 0, 0, 1, 1, 1, 1, 1, 1, 1, 1, 1,  1,  2,
     2, 2, 2, 3, 3, 3, 4, 4, 4, 5, 6, 6, 7, 8, 9, 10, 11, 13},
    {0, 0, 0, 0, 0, 1, 1, 1, 1, 1, 1, 1, 1,  1,  1,  2,  2,  2,
     2, 3, 3, 3, 4, 4, 5, 5, 6, 7, 8, 8, 10, 11, 12, 13, 15, 17},
    {0, 1, 1, 1, 1, 1, 1, 1, 1, 1,  1,  2,  2,  2,  2,  3,  3,  3,
     4, 4, 4, 5, 6, 6, 7, 8, 9, 10, 11, 13, 14, 16, 18, 20, 23, 25}};

inline constexpr int kStrongest = 4;

struct Edge {
  int qp;
  // Of its first and second half, from 0 to kStrongest.
  int strengths[2];
};

// The pixels on one side of an edge, counted away from it.
template <int direction>
struct Side {
  Words* nearest;

  Words& operator[](int i) const { return nearest[direction * i]; }
};

LEAN_INLINE Words are_close(Words a, Words b, int limit) { return less(magnitude(a - b), all_words(limit)); }

// 8.7.2.4, for the side p. `q0` and `q1` are the other side's pixels as they were.
template <bool luma>
LEAN_INLINE void filter_strongly(auto p, Words q0, Words q1, Words filtered, Words smooth) {
  const Words slight = choose(filtered, rounded_shift(p[1] + p[1] + p[0] + q1, 2), p[0]);
  if constexpr (luma) {
    const Words inner = p[1] + p[0] + q0;
    const Words four = p[2] + inner;
    p[0] = choose(smooth, rounded_shift(four + inner + q1, 3), slight);
    p[1] = choose(smooth, rounded_shift(four, 2), p[1]);
    p[2] = choose(smooth, rounded_shift(((p[3] + p[2]) << 1) + four, 3), p[2]);
  } else {
    p[0] = slight;
  }
}

// The edge runs through the middle of `lines`: eight of luma, or four of chroma.
template <int n>
LEAN_INLINE void filter(Words (&lines)[n], Edge edge) {
  constexpr bool kLuma = n == 8;
  const Side<-1> p{lines + n / 2 - 1};
  const Side<1> q{lines + n / 2};
  const int alpha = kAlpha[edge.qp - 16];
  const int beta = kBeta[edge.qp - 16];
  const Words p0 = p[0];
  const Words p1 = p[1];
  Words filtered = are_close(p0, q[0], alpha) & are_close(p1, p0, beta) & are_close(q[1], q[0], beta);
  Words p_flat{};
  Words q_flat{};
  if constexpr (kLuma) {
    p_flat = are_close(p[2], p0, beta);
    q_flat = are_close(q[2], q[0], beta);
  }
  if (edge.strengths[0] == kStrongest) {
    const Words gentle = filtered & are_close(p0, q[0], alpha / 4 + 2);
    filter_strongly<kLuma>(p, q[0], q[1], filtered, gentle & p_flat);
    filter_strongly<kLuma>(q, p0, p1, filtered, gentle & q_flat);
    return;
  }

  // 8.7.2.3
  const auto limit_for = [&](int strength) {
    return _mm_set1_epi16(kLargestChange[std::max(strength - 1, 0)][edge.qp - 16] | -(strength == 0));
  };
  const auto limit = Words(join(limit_for(edge.strengths[0]), limit_for(edge.strengths[1])));
  filtered &= less(all_words(-1), limit);
  const Words change = filtered & within(kLuma ? limit - p_flat - q_flat : limit + 1,
                                         rounded_shift((q[0] - p0) * 4 + p1 - q[1], 3));
  if constexpr (kLuma) {
    const Words middle = rounded_shift(p0 + q[0], 1);
    p[1] += filtered & p_flat & within(limit, ((p[2] + middle) >> 1) - p[1]);
    q[1] += filtered & q_flat & within(limit, ((q[2] + middle) >> 1) - q[1]);
  }
  p[0] += change;
  q[0] -= change;
}

// `at` is the first pixel below the edge.
template <int n>
LEAN_INLINE void filter_horizontal_edge(uint8_t* at, ptrdiff_t stride, Edge edge) {
  Words lines[n];
  at -= n / 2 * stride;
  for (int i = 0; i < n; ++i) lines[i] = widen(load<Half>(at + i * stride));
  filter(lines, edge);
  for (int i = 1; i < n - 1; ++i) store(at + i * stride, narrow(lines[i]));
}

// Between rows of 8 bytes and lines. In chroma, a U and its V stay together.
template <int n>
LEAN_INLINE void turn(Words (&lines)[n]) {
  if constexpr (n == 8) {
    transpose(lines);
  } else {
    zip_rows<32, 1>(lines);
    zip_rows<64, 2>(lines);
  }
}

// `at` is the first pixel to the right of the edge.
template <int n>
LEAN_INLINE void filter_vertical_edge(uint8_t* at, ptrdiff_t stride, Edge edge) {
  Words lines[n];
  at -= 4;
  for (int i = 0; i < n; ++i)
    lines[i] = widen(_mm_unpacklo_epi64(load_8(at + i * stride), load_8(at + (i + n) * stride)));
  turn(lines);
  filter(lines, edge);
  turn(lines);
  for (int i = 0; i < n; i += 2) {
    const auto rows = Longs(narrow(lines[i], lines[i + 1]));
    for (int j = 0; j < 4; ++j) store<int64_t>(at + (i + j % 2 + j / 2 * n) * stride, rows[j]);
  }
}

}  // namespace duelcast::h264::lean::LEAN_CORE
