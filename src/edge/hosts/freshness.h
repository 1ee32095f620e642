#pragma once

#include "contracts/protocol/messages.h"

namespace duelcast::stage {

// Proves that a host's chunks were captured after a moment, however long her device or her path has held them
// up. The edge sends a Mark and a ping at that moment. A client names in each chunk the last Mark that it had
// when the capture began. For one that names none, the edge waits for the pong and then lets as many chunks
// pass as a device can hold.
class Freshness {
 public:
  protocol::Mark mark(Time now);
  bool awaits_pong() const { return !is_proved() && !doubtful_; }
  // Of a ping that was sent with the last mark or later.
  void note_pong(Duration segment);
  // Takes each chunk as it arrives. Nothing in it was captured before the time that this gives.
  Time take(std::optional<uint64_t> mark, Time now, Duration segment);

 private:
  bool is_proved() const { return proved_ == marked_; }

  uint64_t marks_ = 0;
  Time marked_ = kLongAgo;
  Time marked_before_ = kLongAgo;
  Time proved_ = kLongAgo;
  Time last_chunk_ = kLongAgo;
  // From the pong on: the chunks that may still be older than the mark.
  std::optional<int64_t> doubtful_;
};

}  // namespace duelcast::stage
