#pragma once

#include <array>
#include <filesystem>

#include "base/files.h"
#include "base/time.h"
#include "common/media/h264/ffmpeg.h"
#include "contracts/model/media.h"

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
  // Appends the fragments of the segment with that index in its battle.
  void add(const Tracks& fragments, const Media& media, Index index);
  // Writes the last fragment. Nothing can be added after that.
  void end();
  // Gives the room of an ended file back if somebody has deleted it, or moved it to another disk.
  void let_go_if_deleted();
  bool is_gone() const { return !held_; }
  // Ends it, and makes it a plain MP4, whose start has its length and an index. If that fails, it warns and
  // keeps the fragments. The file must not be gone.
  // If it was deleted or moved to another disk before its end, it is saved under a new name, or this throws.
  // Returns that name, or else the first.
  std::filesystem::path finish();

 private:
  struct Close {
    void operator()(AVFormatContext* file) const;
  };

  using File = std::unique_ptr<AVFormatContext, Close>;

  File create(const std::filesystem::path& path, const char* flags) const;
  void close(AVFormatContext& file) const;
  void copy_to(const std::filesystem::path& path) const;
  bool space_evenly(AVPacket& frame, const Media& media) const;

  // It finds the file again if that is moved meanwhile.
  std::unique_ptr<OpenFile> held_;
  // It was deleted before its end, so no file has all of it.
  bool is_only_copy_ = false;
  std::filesystem::path path_;
  std::string writing_;
  Tracks inits_;
  File file_;
  Duration length_{};
  // By track.
  std::array<int64_t, 2> last_time_{-1, -1};
};

}  // namespace duelcast::tools
