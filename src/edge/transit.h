#pragma once

#include <array>
#include <optional>

#include "edge/session.h"

namespace duelcast {

// Follows each of a viewer's segments until its machine has acknowledged it, and tells which were late.
class Transit {
 public:
  struct Look {
    bool arrived = true;
    // Given once for each segment, as soon as it is known.
    std::optional<bool> late;
    // Given when a late segment has arrived: when it would have been sent, had nothing held it up.
    std::optional<Time> as_if_sent;
  };

  // A look must come just before each segment.
  void sent_segment(Time now);
  void sent_messages(size_t bytes) { behind_ += bytes; }
  bool following() const { return sent_ != kNever; }
  // A socket tells only how long all its bytes have waited, so look before sending more, while following.
  Look look(Time now, const Flight& flight);

 private:
  Time sent_ = kNever;
  // The socket's totals when the segment was sent.
  Duration waited_{};
  uint32_t resends_ = 0;
  // Bytes of the messages that have followed it.
  uint32_t behind_ = 0;
  // Of the last few segments. The least is what a standing queue or a narrow link adds to every one.
  std::array<uint16_t, 3> delays_ms_{};
  bool late_ = false;
};

}  // namespace duelcast
