#pragma once

#include <array>
#include <deque>
#include <optional>

#include "common/media/h264/ffmpeg.h"
#include "common/media/sound/samples.h"

namespace duelcast::tools {

// A source's decoded sound, brought to mono at 48 kHz. Places are in samples, on the source's clock.
class SoundQueue {
 public:
  void add(const AVFrame& frame, std::optional<int64_t> place);
  bool reaches(int64_t place) const { return front_ + std::ssize(samples_) >= place && !samples_.empty(); }
  bool covers(int64_t place) const { return front_ <= place && reaches(place); }
  // Appends `count` samples from that place on, with silence where there are none.
  void take(int64_t place, int64_t count, sound::Samples& out);

 private:
  av::Ptr<SwrContext> resampler_;
  // Its rate, format and channels.
  std::array<int, 3> form_{};
  std::deque<int16_t> samples_;
  int64_t front_ = 0;
};

}  // namespace duelcast::tools
