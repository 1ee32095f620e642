#pragma once

#include <optional>
#include <string>

#include "base/prefetch.h"
#include "contracts/model/media.h"

namespace duelcast::check {

// A rendition's bitrate, and the most that one of its segments takes.
struct Rate {
  uint32_t bits_per_s = 0;
  uint32_t segment_bytes = 0;

  static Rate of(const Media& media, size_t rung) {
    return {media.rung_bits_per_s[rung], static_cast<uint32_t>(media.segment_budget(rung))};
  }
  auto operator<=>(const Rate&) const = default;
};

// The bitrate rule for one viewer, exact for every window. It keeps the last 10 s of arrivals. All that is
// older is summed up in one leaky bucket for each rate.
class Meter {
 public:
  enum class Windows : uint8_t { all, short_ones, long_ones };

  // Call it with each battle's media before its bytes.
  void learn(const Media& media);
  // `rate` is the highest in force since the last arrival. Gives the window that is over its limit, if any.
  // Bytes that may have lain `unread` for a while begin their windows that much earlier.
  std::optional<std::string> add(Time at, size_t bytes, Rate rate, Windows windows = Windows::all,
                                 Duration unread = {});
  std::optional<std::string> add(Time at, size_t bytes, size_t rung, const Media& media) {
    learn(media);
    return add(at, bytes, Rate::of(media, rung));
  }

  void prefetch_history() const {
    prefetch(recent_.data(), recent_.size() * sizeof(Entry));
    prefetch(levels_.data(), levels_.size() * sizeof(Level));
  }

  // See Luggage.
  void carry(auto& luggage) { luggage(recent_, levels_, aged_); }

 private:
  struct Entry {
    Time at;
    uint32_t bytes = 0;
    uint16_t level = 0;
  };
  struct Level {
    Rate rate;
    // At `aged_`, the largest excess of any window that ends there and has no higher rate.
    double excess = 0;
  };

  uint16_t level_of(Rate rate);
  void age(Time horizon);

  std::vector<Entry> recent_;
  std::vector<Level> levels_;
  Time aged_;
};

}  // namespace duelcast::check
