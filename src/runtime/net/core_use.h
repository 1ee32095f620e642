#pragma once

#include <utility>

#include "base/descriptor.h"
#include "base/time.h"

namespace duelcast::net {

// How much of a core the calling thread needs, and how many cores its process may use.
class CoreUse {
 public:
  CoreUse();

  struct Busy {
    Duration all{};
    Duration on_timers{};
  };

  // Takes a turn of the loop, and gives the time that has newly turned out to be busy. A turn has the
  // interrupts that fell into it, but only the kernel knows how long a woken loop waited for its core. Not
  // even that sees a hypervisor keep an idle core waiting, which shows only in how long the loop `overslept`.
  Busy add_turn(Time now, Busy turn, Duration overslept = 0us);
  // How much of the turns and the oversleeping has newly turned out to have been spent off the core.
  Duration take_denied() { return std::exchange(denied_, 0us); }
  size_t cores() const { return cores_; }

 private:
  struct Times {
    Duration ran{};
    Duration waited{};
  };

  Times read() const;

  Descriptor schedstat_;
  size_t cores_;
  Time looked_at_;
  Times times_;
  Duration denied_{};
  // Since that look.
  Busy turns_;
  Duration overslept_{};
};

}  // namespace duelcast::net
