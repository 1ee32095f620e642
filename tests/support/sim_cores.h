// The cores of a simulated machine, for which its nodes and the kernel's work on its packets wait alike.
#pragma once

#include <cmath>
#include <deque>

#include "base/time.h"

namespace duelcast::test {

// Work is measured in the time that it would take the whole machine. A thread gets what the others have left
// of late, or its fair share if that is more.
class SimCores {
 public:
  static constexpr double kCores = 2;

  struct Thread {
    // So many real threads stand behind it.
    double weight = 1;
    Time busy_until{};
    // Of the machine.
    double used = 0;
  };
  // A thread on these cores, and what one message or packet costs it.
  struct User {
    SimCores* cores = nullptr;
    Thread* thread = nullptr;
    Duration cost{};
  };

  // It lasts as long as the machine.
  Thread& add(double weight) { return threads_.emplace_back(Thread{weight}); }

  // Returns how long the work takes, once the thread has done what it has.
  Duration run(Time now, Thread& thread, Duration work) {
    if (now >= aged_at_ + kMemory / 16) {
      const double kept = std::exp(-to_seconds(now - std::exchange(aged_at_, now)) / to_seconds(kMemory));
      for (Thread& each : threads_) each.used *= kept;
    }
    const Duration taken = from_seconds(to_seconds(work) / share_for(thread));
    thread.busy_until = std::max(now, thread.busy_until) + taken;
    thread.used += to_seconds(work) / to_seconds(kMemory);
    worked += work;
    return taken;
  }

  // The share that other tenants of its host take.
  double stolen = 0;
  Duration worked{};

 private:
  static constexpr Duration kMemory = 100ms;

  // Those that use less than their weights allow leave the rest to the others.
  double share_for(const Thread& thread) const {
    double for_each = 0;
    for (size_t round = 0; round < 3; ++round) {
      double free = 1 - stolen;
      double weights = 0;
      for (const Thread& each : threads_)
        &each != &thread&& each.used < for_each* each.weight ? free -= each.used : weights += each.weight;
      for_each = free / weights;
    }
    return std::min(for_each * thread.weight, (1 - stolen) * thread.weight / kCores);
  }

  std::deque<Thread> threads_;
  Time aged_at_;
};

}  // namespace duelcast::test
