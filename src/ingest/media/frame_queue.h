// Decoded frames that wait for their turn on the air.
#pragma once

#include <deque>

#include "base/time.h"
#include "common/media/h264/ffmpeg.h"

namespace duelcast::ingest {

struct TimedFrame {
  // On the sender's clock.
  Duration place;
  std::shared_ptr<const AVFrame> decoded;
};
using FrameQueue = std::deque<TimedFrame>;

// Keeps the queue in order and within its memory. One that is too full gets a lower frame rate.
void add_frame(FrameQueue& queue, TimedFrame frame);

}  // namespace duelcast::ingest
