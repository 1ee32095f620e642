#pragma once

#include <functional>
#include <future>
#include <string>

namespace duelcast {

// Runs writes on another thread, so that a disk that hangs holds its caller up only once, and briefly.
class PatientDisk {
 public:
  // Gives whether the job has ended in time and has not thrown, and logs why not. It may end later, so it
  // must own what it uses. No job starts meanwhile.
  bool write(std::function<void()> job);

 private:
  std::future<void> writing_;
  std::string trouble_;
};

}  // namespace duelcast
