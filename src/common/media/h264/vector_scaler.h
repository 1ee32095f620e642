// The scaler's steps with AVX2 or AVX-512. They give the same pixels, in a fraction of the time.
#pragma once

#include <algorithm>

#include "common/media/h264/picture.h"

namespace duelcast::h264 {

// Where pixel `at` of `to` lies among `from` pixels, in 256ths. Their centres line up.
constexpr int source_position(int at, int from, int to) {
  return std::clamp((2 * at + 1) * from * 128 / to - 128, 0, (from - 1) * 256);
}

// Stretches planes of one width to another.
class VectorStretcher {
 public:
  // Null if the CPU lacks AVX2, a plane is very narrow, or the source is over twice as wide as the target.
  static std::shared_ptr<const VectorStretcher> between(int from, int to);

  virtual ~VectorStretcher() = default;
  virtual void stretch(const Plane& source, const Plane& target) const = 0;
};

// False if the CPU lacks AVX2, or the planes are very narrow.
bool halve_with_avx2(const Plane& source, const Plane& target);

}  // namespace duelcast::h264
