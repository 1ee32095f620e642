#include "app/file_watch.h"

#include <spdlog/spdlog.h>

#include <utility>

#include "base/files.h"

namespace duelcast {
namespace {

constexpr Duration kFirstPause = 250ms;
// Reading a large fleet's file holds up the event loop.
constexpr Duration kLongestPause = 8s;

}  // namespace

FileWatch::FileWatch(std::filesystem::path fleet)
    : fleet_(std::move(fleet)), version_(version_of_files({fleet_})) {}

void FileWatch::include(std::vector<std::filesystem::path> others) {
  others_ = std::move(others);
  others_version_ = version_of_files(others_);
}

bool FileWatch::poll(const std::function<void()>& take_up) {
  const std::string version = version_of_files({fleet_});
  const std::string others = version_of_files(others_);
  const bool edited = version != version_ || others != others_version_;
  const auto now = std::chrono::steady_clock::now();
  if (!edited && (trouble_.empty() || now < retry_)) return false;
  version_ = version;
  others_version_ = others;
  try {
    take_up();
    trouble_.clear();
  } catch (const std::exception& error) {
    if (std::exchange(trouble_, error.what()) != error.what() || edited)
      spdlog::error("keeps its fleet as it was: {}", trouble_);
    pause_ = edited ? kFirstPause : std::min(2 * pause_, kLongestPause);
    retry_ = now + pause_;
  }
  return true;
}

}  // namespace duelcast
