#pragma once

#include <ctime>

#include "base/time.h"

namespace duelcast {

inline Duration read_clock(clockid_t clock) {
  timespec reading{};
  clock_gettime(clock, &reading);
  return std::chrono::seconds(reading.tv_sec) + Duration(reading.tv_nsec / 1000);
}

// See World::halted. The first call starts a thread that only sleeps, so nothing but a halt makes it late.
Duration machine_halted();

}  // namespace duelcast
