#pragma once

#include <filesystem>

#include "contracts/model/media.h"

namespace duelcast::bench {

// A battle that was mixed beforehand, as files in memory, for the servers that cannot mix.
class Recording {
 public:
  // Longer than a measurement.
  static constexpr Index kLength = 64;

  // With `framed`, each segment is in its WebSocket frame.
  Recording(const Media& media, bool framed);
  Recording(const Recording&) = delete;
  Recording& operator=(const Recording&) = delete;
  ~Recording();

  const std::filesystem::path& folder() const { return folder_; }
  static std::string segment_name(Layout layout, Index index);
  // The playlist as it was while that index was the newest.
  static std::string playlist_name(Layout layout, Index index);

 private:
  std::filesystem::path folder_;
};

}  // namespace duelcast::bench
