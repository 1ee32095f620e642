#include "app/file_watch.h"

#include <spdlog/spdlog.h>

#include <utility>

#include "base/files.h"

namespace duelcast {
namespace {

constexpr Duration kFirstPause = 250ms;
// Reading a large fleet's file takes much CPU.
constexpr Duration kLongestPause = 8s;

}  // namespace

FileWatch::FileWatch(std::filesystem::path fleet) : fleet_(std::move(fleet)) {
  if (const char* stand_in = std::getenv(kStandInVariable)) stand_in_ = stand_in;
  version_ = version_of_files({path()});
}

std::filesystem::path FileWatch::path() const {
  std::error_code unknown;
  return !stand_in_.empty() && exists(stand_in_, unknown) ? stand_in_ : fleet_;
}

void FileWatch::include(std::vector<std::filesystem::path> others) {
  others_ = std::move(others);
  others_version_ = version_of_files(others_);
}

bool FileWatch::poll() {
  const std::string version = version_of_files({path()});
  const std::string others = version_of_files(others_);
  edited_ = version != version_ || others != others_version_;
  if (!edited_ && (trouble_.empty() || std::chrono::steady_clock::now() < retry_)) return false;
  version_ = version;
  others_version_ = others;
  return true;
}

void FileWatch::attempt(const std::function<void()>& take_up) {
  try {
    take_up();
    trouble_.clear();
  } catch (const std::exception& error) {
    if (std::exchange(trouble_, error.what()) != error.what() || edited_)
      spdlog::error("keeps its fleet as it was: {}", trouble_);
    pause_ = edited_ ? kFirstPause : std::min(2 * pause_, kLongestPause);
    retry_ = std::chrono::steady_clock::now() + pause_;
  }
}

}  // namespace duelcast
