#include "ingest/media/frame_queue.h"

extern "C" {
#include <libavutil/imgutils.h>
}

#include <algorithm>

namespace duelcast::ingest {
namespace {

// Over a second of 4K at 30 frames/s, as the longest segments need.
constexpr int64_t kMostQueuedBytes = 512 << 20;
constexpr int64_t kMostQueuedFrames = 256;

bool overflows(const FrameQueue& queue) {
  int64_t bytes = 0;
  for (const auto& [place, frame, coded] : queue) {
    if (!frame) break;
    bytes +=
        av_image_get_buffer_size(static_cast<AVPixelFormat>(frame->format), frame->width, frame->height, 1);
  }
  return bytes > kMostQueuedBytes || std::ssize(queue) > kMostQueuedFrames;
}

}  // namespace

void add_frame(FrameQueue& queue, TimedFrame frame) {
  // Those had stray timestamps, or a clock that has been set back.
  while (!queue.empty() && queue.back().place > frame.place) queue.pop_back();
  queue.push_back(std::move(frame));
  const auto gap_without = [&](FrameQueue::const_iterator one) { return one[1].place - one[-1].place; };
  while (queue.size() > 2 && overflows(queue)) {
    auto least_missed = queue.cbegin() + 1;
    for (auto each = least_missed; each + 1 != queue.cend(); ++each) {
      if (gap_without(each) < gap_without(least_missed)) least_missed = each;
    }
    queue.erase(least_missed);
  }
}

std::vector<TimedFrame> pick_frames(FrameQueue& queue, TimedFrame& shown, Duration from, Duration length,
                                    size_t count) {
  std::vector<TimedFrame> picked;
  const Duration step = length / count;
  const auto advance = [&] {
    shown = std::move(queue.front());
    queue.pop_front();
  };
  for (Duration middle = from + step / 2; picked.size() < count; middle += step) {
    // One new frame is taken more readily than two, so that jitter in even timestamps repeats and drops none.
    if (!queue.empty() && (queue.front().place <= middle + step / 4 || (!shown.decoded && !shown.coded)))
      advance();
    while (!queue.empty() && queue.front().place <= middle - step / 2) advance();
    picked.push_back(shown);
  }
  return picked;
}

}  // namespace duelcast::ingest
