#include "app/machine/patient_disk.h"

#include <spdlog/spdlog.h>

#include <utility>

#include "base/time.h"

namespace duelcast {
namespace {

// Less than the time after which the other machines miss this one.
constexpr Duration kLongestWrite = 2s;

}  // namespace

bool PatientDisk::write(std::function<void()> job) {
  if (writing_.valid() && writing_.wait_for(0s) == std::future_status::timeout) return false;
  try {
    std::packaged_task<void()> task(std::move(job));
    writing_ = task.get_future();
    std::thread(std::move(task)).detach();
    if (writing_.wait_for(kLongestWrite) == std::future_status::timeout)
      throw std::runtime_error("its data disk hangs");
    writing_.get();
    return true;
  } catch (const std::exception& error) {
    if (std::exchange(trouble_, error.what()) != error.what()) spdlog::error("{}", trouble_);
    return false;
  }
}

}  // namespace duelcast
