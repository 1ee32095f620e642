#pragma once

#include "ingest/media/opening.h"

namespace duelcast::ingest {

// Any file that FFmpeg's libraries read. It repeats, and gives each take at once.
class VideoFile final : public Source {
 public:
  // Throws Refusal if it holds no video. The file may have been opened already.
  explicit VideoFile(std::string path, std::unique_ptr<Demuxer> opened = {});

  bool live() const override { return false; }
  std::optional<Take> take(const Order& order, const std::stop_token& /*stop*/) override {
    return next(order);
  }
  // The next segment duration, with the frames of chunk `index`.
  Take take(const Media& media, Index index) { return next({media, media.frames_in(index)}); }

 private:
  struct Due {
    Duration time;
    Opening::Frame frame;
  };

  Take next(const Order& order);
  void read_until(Duration time);

  std::string path_;
  std::optional<Opening> opening_;
  // The start of the next take, and the end of what has been read.
  Duration time_ = 0us;
  Duration read_ = 0us;
  std::deque<Due> frames_;
  // It ends at `read_`.
  sound::Samples sound_ = sound::Samples(sound::kLeadIn);
};

}  // namespace duelcast::ingest
