// Frames that wait for their turn on the air.
#pragma once

#include <deque>

#include "base/time.h"
#include "common/media/h264/ffmpeg.h"

namespace duelcast::ingest {

struct CodedFrame;

// It has one of the two, as have all of its queue.
struct TimedFrame {
  // On the sender's clock.
  Duration place;
  std::shared_ptr<const AVFrame> decoded;
  std::shared_ptr<const CodedFrame> coded{};
};
using FrameQueue = std::deque<TimedFrame>;

// Keeps the queue in order and within its memory. One that is too full gets a lower frame rate.
void add_frame(FrameQueue& queue, TimedFrame frame);
// The frames for so many even steps through that stretch. `shown` is the last that was picked, and has
// neither of the two before the first.
std::vector<TimedFrame> pick_frames(FrameQueue& queue, TimedFrame& shown, Duration from, Duration length,
                                    size_t count);

}  // namespace duelcast::ingest
