#pragma once

#include <atomic>
#include <deque>

#include "base/descriptor.h"
#include "base/time.h"

namespace duelcast::load {

// A network device that holds the packets which are forwarded to it, and then lets them arrive, in order.
class DelayLine {
 public:
  static constexpr const char* kDevice = "duelcast-lag";

  // Throws if the system refuses.
  DelayLine();

  // Any thread may ask.
  uint64_t carried() const { return carried_; }

  // Takes new packets for that delay, and passes on those that are due. It waits a moment if there are none.
  void carry(Duration delay);

 private:
  Descriptor device_;
  std::atomic<uint64_t> carried_ = 0;
  std::string buffer_;
  std::deque<std::pair<Time, std::string>> held_;
};

}  // namespace duelcast::load
