#pragma once

#include <cstdint>
#include <filesystem>

#include "runtime/node/world.h"

namespace duelcast::net {

// How much of the cores that this process may run on is taken, by any program or by the hypervisor. Work that
// gives way counts as free. The kernel marks only niced work as such, so cores that seem full count so only
// while the calling thread has to wait for one.
class MachineUse {
 public:
  explicit MachineUse(std::filesystem::path stat = "/proc/stat",
                      std::filesystem::path schedstat = "/proc/thread-self/schedstat");

  // Of about the last second. They are 0 until two looks lie far enough apart.
  CoreShares shares(Time now);

 private:
  struct Ticks {
    uint64_t working = 0;
    uint64_t stolen = 0;
    uint64_t all = 0;
    // Of the work.
    uint64_t kernel = 0;
    // The thread's waits for a core, and how often it has got one.
    uint64_t waited_ns = 0;
    uint64_t turns = 0;
  };

  Ticks read() const;

  std::filesystem::path stat_;
  std::filesystem::path schedstat_;
  Time read_at_ = kLongAgo;
  Ticks ticks_;
  CoreShares shares_;
};

}  // namespace duelcast::net
