#pragma once

#include <algorithm>

#include "runtime/node/node.h"

namespace duelcast {

// Notices when this process has stood still. What it reads just afterwards may have come at any time since.
class Stalls {
 public:
  explicit Stalls(Node& node) : node_(node) {
    ticks_.fill(node.now());
    tick();
  }

  bool just_ended() const { return unread() > 0us; }
  // How long input that is read now may have lain unread.
  Duration unread() const {
    const Time now = node_.now();
    for (size_t i = 0; i < ticks_.size(); ++i) {
      const Time next = i + 1 < ticks_.size() ? ticks_[i + 1] : now;
      if (next - ticks_[i] > 2 * kTick) return now - ticks_[i];
    }
    return 0us;
  }

 private:
  static constexpr Duration kTick = 250ms;

  void tick() {
    std::shift_left(ticks_.begin(), ticks_.end(), 1);
    ticks_.back() = node_.now();
    timer_.set_in(kTick);
  }

  Node& node_;
  // The latest, the oldest first. A backlog is read within their time.
  std::array<Time, 4> ticks_;
  Timer timer_{node_, [this] { tick(); }};
};

}  // namespace duelcast
