#pragma once

#include <cstdint>
#include <filesystem>

#include "runtime/node/world.h"

namespace duelcast::net {

// How much of the cores that this process may run on is taken, by any program or by the hypervisor. Work that
// has lowered its priority gives way, so its time counts as free.
class MachineUse {
 public:
  explicit MachineUse(std::filesystem::path stat = "/proc/stat");

  // Of about the last second. They are 0 until two looks lie far enough apart.
  CoreShares shares(Time now);

 private:
  struct Ticks {
    uint64_t working = 0;
    uint64_t stolen = 0;
    uint64_t all = 0;
  };

  Ticks read() const;

  std::filesystem::path stat_;
  Time read_at_ = kLongAgo;
  Ticks ticks_;
  CoreShares shares_;
};

}  // namespace duelcast::net
