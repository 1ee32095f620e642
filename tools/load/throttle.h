#pragma once

#include <sys/types.h>

#include <map>
#include <mutex>
#include <thread>

#include "base/descriptor.h"
#include "base/time.h"

namespace duelcast::load {

// Holds some processes together to a share of the CPU, as a noisy neighbour would. They get it anew every
// 50 ms, and are stopped once it is spent. It has a thread.
class Throttle {
 public:
  // By name.
  Throttle(const std::map<std::string, pid_t>& processes, double cores);
  // They run freely again.
  ~Throttle();

  void release(const std::string& name);

 private:
  struct Process {
    pid_t pid;
    Descriptor handle;
    double cpu_s;
  };

  void run(const std::stop_token& stop);
  void signal_all(int number);
  // By all of them, since the last call.
  double spent_s();

  double cores_;
  std::mutex mutex_;
  std::map<std::string, Process> processes_;
  std::jthread thread_;
};

}  // namespace duelcast::load
