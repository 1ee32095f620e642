#pragma once

#include "common/votes/call_post.h"
#include "edge/audience.h"

namespace duelcast {

// Answers the calls of battles that are about to close.
class Marks {
 public:
  explicit Marks(Audience& audience);

  // The door has ignored or refused a client.
  void turned_away() { turned_away_ = node_.now(); }

 private:
  // One viewer's socket.
  struct Sample {
    size_t unsent = 0;
    // Since when it has had bytes of which none was acknowledged.
    Time stuck = kNever;
  };

  calls::Mark mark_for(const calls::Call& call);
  void listen_to_viewers();

  Audience& audience_;
  Node& node_;
  Time turned_away_ = kLongAgo;
  std::map<uint32_t, Sample> samples_;
  Time sampled_ = kLongAgo;
  // Most viewers acknowledge nothing, and when that was last found to have begun.
  bool unreachable_ = false;
  Time became_unreachable_ = kLongAgo;
  CallPost post_;
};

}  // namespace duelcast
