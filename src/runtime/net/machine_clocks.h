#pragma once

#include <ctime>

#include "base/time.h"

namespace duelcast {

inline Duration read_clock(clockid_t clock) {
  timespec reading{};
  clock_gettime(clock, &reading);
  return std::chrono::seconds(reading.tv_sec) + Duration(reading.tv_nsec / 1000);
}

// Blocks SIGCONT, so that no stop of the process passes for a halt. It must come before the first thread.
void keep_news_of_stops();
// See World::halted. The first call starts a thread that only sleeps, so nothing but a halt makes it late.
Duration machine_halted();

}  // namespace duelcast
