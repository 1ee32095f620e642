#pragma once

#include <array>
#include <optional>

#include "edge/session.h"

namespace duelcast {

// Follows each of a viewer's segments until its machine has acknowledged it, and tells which were late.
//
// A socket tells only how long all its bytes have waited. So it needs a look just before each segment, and
// while `following` also before other bytes and at `next_look`.
class Transit {
 public:
  struct Look {
    bool arrived = true;
    // Given once for a segment, as soon as it is known. Not if there is none to compare it with.
    std::optional<bool> late;
    // Given when a late segment has arrived: when it would have been sent, had nothing held it up.
    std::optional<Time> as_if_sent;
  };

  void sent_segment(Time now, size_t bytes);
  // It may have left as late as this.
  void left_late(Time when) { sent_ = when; }
  void sent_messages(size_t bytes) { behind_ += bytes; }

  bool following() const { return sent_ != kNever; }
  bool stuck() const { return following() && late_; }
  // The last moment before the wait of later messages could make the segment seem late.
  Time next_look() const;
  Look look(Time now, const Flight& flight);

 private:
  Duration longest_delay(uint32_t resends) const;
  void remember(Duration delay);

  Time sent_ = kNever;
  // The socket's figures when the segment was sent.
  Duration waited_{};
  Duration least_round_trip_{};
  uint32_t resends_ = 0;
  uint32_t bytes_ = 0;
  // Bytes of the messages that have followed it.
  uint32_t behind_ = 0;
  // Of the last few segments. The least is what a standing queue or a narrow link adds to every one.
  std::array<uint16_t, 3> delays_ms_{};
  // So many of those, from the newest on, were not much smaller than this one.
  uint8_t comparable_ = 0;
  bool late_ = false;
};

}  // namespace duelcast
