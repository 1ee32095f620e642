#pragma once

#include <array>
#include <filesystem>

#include "base/time.h"
#include "common/media/h264/ffmpeg.h"

namespace duelcast::tools {

// An MP4 file that segments are added to without being encoded again. It is written in fragments, so it plays
// even if the program is killed.
class Recording {
 public:
  // Of the video and of the sound.
  using Tracks = std::array<std::string, 2>;

  // Throws Refusal if the file exists or cannot be written.
  Recording(const std::filesystem::path& path, Tracks inits);

  const Tracks& inits() const { return inits_; }
  Duration length() const { return length_; }
  // Appends the fragments of a segment that has that place on its battle's timeline.
  void add(const Tracks& fragments, Duration start, Duration duration);
  void finish();

 private:
  struct Close {
    void operator()(AVFormatContext* file) const;
  };

  std::string writing_;
  Tracks inits_;
  std::unique_ptr<AVFormatContext, Close> file_;
  Duration length_{};
  // By track.
  std::array<int64_t, 2> last_time_{-1, -1};
};

}  // namespace duelcast::tools
