#pragma once

#include <algorithm>

#include "common/media/h264/picture.h"

namespace duelcast::h264 {

// Where pixel `at` of `to` lies among `from` pixels, in 256ths. Their centres line up.
constexpr int source_position(int at, int from, int to) {
  return std::clamp((2 * at + 1) * from * 128 / to - 128, 0, (from - 1) * 256);
}

// The pixels of `stretch`, in a fraction of its time without. False if the CPU lacks AVX2, a plane is very
// narrow, or the source is over twice as wide as the target.
bool stretch_with_avx2(const Plane& source, const Plane& target);

}  // namespace duelcast::h264
