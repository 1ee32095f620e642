#include "common/media/h264/rate_control.h"

#include <algorithm>
#include <array>

namespace duelcast::h264 {
namespace {

// What a frame takes in which nothing changes.
constexpr size_t kRepeatBytes = 24;
// Of the quantiser, over the level. A run's first frame has the new scores and the hosts' new keyframes.
constexpr int kFirstOffset = 2;
constexpr int kOtherOffset = 4;
// A keyframe is worth so many other frames.
constexpr size_t kKeyframeWorth = 11;
constexpr size_t kChainedKeyframeWorth = 18;
// A chain has room beyond the bytes that it aims at, so one large frame need not spoil the next.
constexpr int kSteepestChainedRise = 2;

// How many times smaller a frame is at each level than at 0, in 256ths.
constexpr auto shrinking(uint64_t percent_a_step) {
  std::array<uint64_t, kCoarsestQuantiser + 1> times{256};
  for (size_t level = 1; level < times.size(); ++level)
    times[level] = times[level - 1] * percent_a_step / 100;
  return times;
}
constexpr auto kKeyframeShrinks = shrinking(110);
constexpr auto kFrameShrinks = shrinking(114);

}  // namespace

void RateControl::begin(size_t frames, size_t bytes, bool keyframe) {
  frames_ = frames;
  next_ = 0;
  bytes_left_ = bytes;
  keyframe_ = keyframe;
  plan();
}

int RateControl::quantiser() const {
  if (keyframe_) return level_;
  return std::min(kCoarsestQuantiser, level_ + (next_ == 0 ? kFirstOffset : kOtherOffset));
}

bool RateControl::take(size_t size) {
  if (keyframe_) {
    keyframe_load_ = size * kKeyframeShrinks[level_];
    const size_t most = keyframe_target() + (bytes_left_ - keyframe_target()) / 4;
    if (size > most && level_ < kCoarsestQuantiser) {
      plan();
      return false;
    }
    keyframe_ = false;
  } else if (next_ > 0) {
    const uint64_t newest = size * kFrameShrinks[level_];
    frame_load_ = frame_load_ == 0 ? newest : (frame_load_ + newest) / 2;
  }
  bytes_left_ -= std::min(bytes_left_, size);
  if (++next_ < frames_) plan();
  return true;
}

size_t RateControl::keyframe_target() const {
  const size_t worth = chained_ ? kChainedKeyframeWorth : kKeyframeWorth;
  const size_t spare = bytes_left_ - std::min(bytes_left_, (frames_ - 1) * kRepeatBytes);
  return std::max(spare * worth / (worth + frames_ - 1), spare * 2 / 5);
}

bool RateControl::fits() const {
  if (keyframe_) return keyframe_load_ / kKeyframeShrinks[level_] <= keyframe_target();
  // A run's first frame counts twice, and one share is held back for a frame that comes out larger.
  const size_t shares = frames_ - next_ + (next_ == 0 ? 2 : 1);
  return shares * frame_load_ / kFrameShrinks[level_] <= bytes_left_;
}

void RateControl::plan() {
  const int rise = chained_ && !keyframe_ ? kSteepestChainedRise : kCoarsestQuantiser;
  const int coarsest = std::min(kCoarsestQuantiser, level_ + rise);
  // A frame that is much finer than the last has to make up the difference, at a cost that is hard to
  // foresee.
  level_ = keyframe_ ? finest_ : std::max(finest_, level_ - 1);
  while (level_ < coarsest && !fits()) ++level_;
}

}  // namespace duelcast::h264
