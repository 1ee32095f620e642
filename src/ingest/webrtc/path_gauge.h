#pragma once

#include <array>
#include <deque>

#include "ingest/webrtc/rtcp.h"

namespace duelcast::webrtc {

// Judges the path to a listener by the times at which her packets arrive. A queue there delays her sound, and
// her player remembers each delay for many seconds. So pictures stop at its first sign, and come back only as
// far as the path was seen to carry them. See journal/hosts-call.md.
class PathGauge {
 public:
  // Gives the packet its Rtp::count.
  uint16_t note_sent(size_t bytes, Time now);
  void take(const rtcp::Arrivals& arrivals, Time now);

  // What the path has room for, in bytes a second. It is 0 while a queue stands.
  double room(Time now) const;
  // In 256ths, over the last few hundred packets.
  uint8_t loss() const { return static_cast<uint8_t>(std::min(255.0, loss_ * 256)); }

 private:
  struct Sent {
    uint16_t count = 0;
    size_t bytes = 0;
    Time when = kNever;
  };
  // Packets that have all waited in a queue, so that their rate is the path's.
  struct Spell {
    Duration first{};
    Duration last{};
    size_t bytes = 0;
    // The arrivals of its last moment with their bytes, and the highest rate of any moment.
    std::deque<std::pair<Duration, size_t>> moment{};
    double peak = 0;

    void add(Duration arrived, size_t count);
  };

  void note_arrival(const Sent& sent, Duration arrived, Time now);
  void narrow(double bytes_per_s, Time now);

  std::array<Sent, 2048> sent_;
  uint16_t last_count_ = 0;
  // The quickest way there, in this half minute and in the last. Both include the gap between the clocks.
  std::array<Duration, 2> quickest_{Duration::max(), Duration::max()};
  Time quickest_renewed_ = kLongAgo;
  std::optional<Spell> spell_;
  double loss_ = 0;
  // For a path that drops what it cannot carry, and has no queue.
  Time second_began_ = kLongAgo;
  size_t bytes_due_ = 0;
  size_t bytes_come_ = 0;
  // Of the last narrow moment.
  Time narrowed_ = kLongAgo;
  double carried_ = 0;
  double peak_ = 0;
  Duration hold_{};
  // Narrow moments that have followed each other closely.
  int in_a_row_ = 0;
};

}  // namespace duelcast::webrtc
