// Any video that FFmpeg's libraries read, as pictures and sound that a host may send.
#pragma once

#include "ingest/opening.h"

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
  // sender or for the next one, skips a backlog that stays, and holds the picture of a sender that rests.
  Take take(const Media& media, Index index);
  // Not during a `take`. Nothing of a live stream that has arrived so far will be given.
  void go_on_air();
  // From any thread. While it is set, a `take` throws WaitInterrupted.
  void set_interrupted(bool interrupted) { interrupted_ = interrupted; }

 private:
  struct Due {
    Duration time;
    Opening::Frame frame;
  };

  std::shared_ptr<Opening> open();
  void keep_opening(bool listens);
  void go_to_next_opening();
  Take take_next(const Media& media, Index index);
  void forget_what_is_read();
  void read_until(Duration time);
  // Forgets the frames that are over by then.
  void pass(Duration time);
  Duration lasting_backlog(Duration period);

  std::string path_;
  std::string key_;
  std::atomic<bool> closing_ = false;
  std::atomic<bool> interrupted_ = false;
  bool live_ = false;
  int64_t on_air_since_ = -1;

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
