#pragma once

#include <filesystem>
#include <functional>
#include <vector>

#include "base/time.h"

namespace duelcast {

// Names the file that stands in for the fleet file while it exists. A supervisor writes it if its disk fails.
inline constexpr const char* kStandInVariable = "DUELCAST_STAND_IN";

// Has the fleet file taken up after each edit. Make it before the file is first read.
class FileWatch {
 public:
  explicit FileWatch(std::filesystem::path fleet);

  // The file to read now.
  std::filesystem::path path() const;
  // An edit of these counts too. Call it before they are read.
  void include(std::vector<std::filesystem::path> others);
  // The next poll takes the files up, changed or not.
  void force() { version_.clear(); }
  // Whether an attempt is due, which must then be made. One is after an edit, and after a failed one and a
  // growing pause, since the cause may pass with no further edit.
  bool poll();
  // It fails if `take_up` throws.
  void attempt(const std::function<void()>& take_up);
  // Why the last attempt failed, or empty.
  const std::string& trouble() const { return trouble_; }

 private:
  std::filesystem::path fleet_;
  std::filesystem::path stand_in_;
  std::string version_;
  std::vector<std::filesystem::path> others_;
  std::string others_version_;
  std::string trouble_;
  bool edited_ = false;
  Duration pause_{};
  std::chrono::steady_clock::time_point retry_;
};

}  // namespace duelcast
