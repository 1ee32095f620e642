#include "ingest/media/video_file.h"

#include <algorithm>

namespace duelcast::ingest {

VideoFile::VideoFile(std::string path, std::unique_ptr<Demuxer> opened) : path_(std::move(path)) {
  opening_.emplace(opened ? std::move(opened) : std::make_unique<Demuxer>(path_), path_);
}

void VideoFile::read_until(Duration time) {
  while (read_ <= time) {
    if (Opening::Frame frame = opening_->next(sound_); frame.decoded) {
      const Duration start = std::exchange(read_, read_ + frame.length);
      frames_.push_back({start, std::move(frame)});
    } else {
      opening_ = Opening(std::make_unique<Demuxer>(path_), path_);
    }
  }
}

Take VideoFile::next(const Order& order) {
  const Duration period = order.media.segment();
  read_until(time_ + period + time_of(sound::kLeadOut));

  Take take;
  const auto count = static_cast<int64_t>(order.frames);
  for (int64_t k = 0; k < count; ++k) {
    // In the middle of a frame's time, rounded timestamps cannot tip the choice.
    const Duration middle = time_ + period * (2 * k + 1) / (2 * count);
    while (frames_.size() > 1 && frames_[1].time <= middle) frames_.pop_front();
    const Opening::Frame& due = frames_.front().frame;
    add_to_clip(take.pictures, due.fitter->fit(due.decoded, order.bounds));
  }
  const int64_t needed = samples_in(read_) - samples_in(time_) + sound::kLeadIn;
  sound_.erase(sound_.begin(), sound_.end() - std::min(needed, std::ssize(sound_)));
  take.sound = sound_;
  take.sound.resize(sound::span_size(order.media));
  time_ += period;
  return take;
}

}  // namespace duelcast::ingest
