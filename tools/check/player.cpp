#include "check/player.h"

#include <algorithm>
#include <utility>

namespace duelcast::check {

Player::Showing Player::play(Time arrival, Duration length) {
  Showing showing{ends_, Duration::zero()};
  if (std::exchange(bridged_, false) || ends_ == kNever || arrival > ends_) {
    showing.at = arrival + kBuffer;
    showing.stall = stall_at(showing.at);
  }
  // It runs 5% fast, but only until segments wait no longer than they should.
  const Duration excess = std::max(showing.at - arrival - kBuffer, Duration::zero());
  ends_ = showing.at + std::max(length * 100 / 105, length - excess);
  return showing;
}

}  // namespace duelcast::check
