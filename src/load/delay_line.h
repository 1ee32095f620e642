#pragma once

#include <atomic>
#include <deque>

#include "base/time.h"
#include "front/descriptor.h"

namespace duelcast::load {

// A network device that holds the packets which are forwarded to it, and then lets them arrive, in order.
class DelayLine {
 public:
  static constexpr const char* kDevice = "duelcast-lag";

  // Throws if the system refuses.
  DelayLine();

  // For later packets. Any thread may call these two.
  void set_delay(Duration delay) { delay_ = delay; }
  uint64_t carried() const { return carried_; }

  // Moves the packets that are due, or waits a moment for some.
  void carry();

 private:
  front::Descriptor device_;
  std::atomic<Duration> delay_{};
  std::atomic<uint64_t> carried_ = 0;
  std::string buffer_;
  std::deque<std::pair<Time, std::string>> held_;
};

}  // namespace duelcast::load
