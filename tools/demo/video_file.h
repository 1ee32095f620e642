// Any video that FFmpeg's libraries read, as pictures and sound that a host may send.
#pragma once

#include "demo/opening.h"

namespace duelcast::tools {

class VideoFile {
 public:
  struct Take {
    // At the battle's frame rate, and all of one size.
    h264::Clip pictures;
    // A span.
    sound::Samples sound;
  };

  // Throws Refusal if it holds no video. An address that listens waits for its first sender, and later the
  // newest sender wins. `key` is an SRT passphrase.
  explicit VideoFile(std::string path, std::string key = {});
  VideoFile(const VideoFile&) = delete;
  VideoFile& operator=(const VideoFile&) = delete;
  ~VideoFile() { closing_ = true; }

  bool live() const { return live_; }
  // The next segment duration, with the frames of chunk `index`. A file repeats. A live stream waits for its
  // sender or for the next one, and skips a backlog that stays.
  Take take(const Media& media, Index index);
  // From any thread. While it is set, a `take` that waits for a sender throws WaitInterrupted.
  void set_interrupted(bool interrupted) { interrupted_ = interrupted; }

 private:
  struct Due {
    Duration time;
    Opening::Frame frame;
  };

  std::shared_ptr<Opening> open();
  void keep_opening(bool listens);
  void go_to_next_opening();
  void read_until(Duration time);
  // Forgets the frames that are over by then.
  void pass(Duration time);
  Duration lasting_backlog(Duration period);

  std::string path_;
  std::string key_;
  std::atomic<bool> closing_ = false;
  std::atomic<bool> interrupted_ = false;
  bool live_ = false;

  // The start of the next take, and the end of what has been read.
  Duration time_ = 0us;
  Duration read_ = 0us;
  std::deque<Due> frames_;
  h264::Picture shown_;
  // It ends at `read_`.
  sound::Samples sound_ = sound::Samples(sound::kLeadIn);
  // At the last takes, the newest first.
  std::deque<Duration> backlogs_;

  // For the two openings, which the opener's thread also sees.
  std::mutex mutex_;
  std::shared_ptr<Opening> current_;
  std::shared_ptr<Opening> waiting_;
  std::jthread opener_;
};

}  // namespace duelcast::tools
