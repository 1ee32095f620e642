#include "common/media/h264/rate_control.h"

#include <algorithm>

namespace duelcast::h264 {
namespace {

constexpr int kCoarsest = 51;
// Kept back for each frame, in case it has to repeat the last picture.
constexpr size_t kRepeatBytes = 24;

// A step of the quantiser saves about a tenth of the bytes.
int steps_to_shrink(size_t size, size_t target) {
  int steps = 0;
  for (; size > target; size = size * 9 / 10) ++steps;
  return steps;
}

}  // namespace

int RateControl::quantiser() const { return frozen_ ? kCoarsest : quantiser_; }

bool RateControl::take_keyframe(size_t size) {
  // A keyframe is worth about fifteen other frames, and never less than half of the bytes.
  const size_t target = bytes_left_ * 15 / std::min<size_t>(15 + frames_left_, 30);
  if (size > std::min(target * 6 / 5, bytes_left_) && quantiser_ < kCoarsest) {
    quantiser_ = std::min(kCoarsest, quantiser_ + steps_to_shrink(size, target));
    return false;
  }
  spend(size);
  quantiser_ = std::min(kCoarsest, quantiser_ + 3);
  frozen_ = bytes_left_ < size / 4 + frames_left_ * kRepeatBytes;
  return true;
}

void RateControl::take_frame(size_t size) {
  spend(size);
  if (frozen_ || frames_left_ == 0) return;
  const size_t spare = bytes_left_ - std::min(bytes_left_, frames_left_ * kRepeatBytes);
  // One share is held back, for a frame that comes out larger than planned.
  const size_t share = spare / (frames_left_ + 1);
  const int change = size < share * 2 / 3 ? -1 : std::min(6, steps_to_shrink(size, share) * 2 / 3);
  quantiser_ = std::clamp(quantiser_ + change, finest_, kCoarsest);
  frozen_ = spare < size;
}

void RateControl::spend(size_t size) {
  bytes_left_ -= std::min(bytes_left_, size);
  --frames_left_;
}

}  // namespace duelcast::h264
