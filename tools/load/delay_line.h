#pragma once

#include <atomic>
#include <deque>
#include <functional>

#include "base/descriptor.h"
#include "base/time.h"

namespace duelcast::load {

// A network device that holds the packets which are forwarded to it, and then lets them arrive, in order.
class DelayLine {
 public:
  static constexpr const char* kDevice = "duelcast-lag";

  // Throws if the system refuses.
  DelayLine();
  // On another tun device.
  explicit DelayLine(Descriptor device);

  // Any thread may ask. The second counts those that were passed on more than 50 ms after their time.
  uint64_t carried() const { return carried_; }
  uint64_t late() const { return late_; }

  // Takes new packets for that delay, and passes on those that are due. It waits a moment if there are none.
  void carry(Duration delay);

  // Other packets are dropped. The kernel's own IPv6 chatter is no packet of the run.
  std::function<bool(std::string_view)> passes = [](std::string_view packet) {
    return packet.front() >> 4 == 4;
  };

 private:
  Descriptor device_;
  std::atomic<uint64_t> carried_ = 0;
  std::atomic<uint64_t> late_ = 0;
  std::string buffer_;
  std::deque<std::pair<Time, std::string>> held_;
};

}  // namespace duelcast::load
