#pragma once

#include <optional>
#include <string>

#include "model/media.h"

namespace duelcast::check {

// The bitrate rule for one viewer, exact for every window. It keeps the last 10 s of arrivals. All that is
// older is summed up in one leaky bucket for each rung.
class Meter {
 public:
  // `rung` is the highest in force since the last arrival. Gives the window that is over its limit, if any.
  // Bytes that may have lain `unread` for a while begin their windows that much earlier.
  std::optional<std::string> add(Time now, size_t bytes, size_t rung, const Media& media,
                                 Duration unread = {});

 private:
  struct Entry {
    Time at;
    uint32_t bytes = 0;
    uint8_t rung = 0;
  };

  void age(Time horizon, const Media& media);

  std::vector<Entry> recent_;
  // At `aged_`, the largest excess of any window that ends there and has no rung above this one.
  std::array<double, kRungs> excess_{};
  Time aged_;
};

}  // namespace duelcast::check
