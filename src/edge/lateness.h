#pragma once

#include "node/node.h"

namespace duelcast {

// How late this node's timers have fired of late, which tells whether it has more work than its core can do.
class Lateness {
 public:
  explicit Lateness(Node& node) : node_(node), probe_(node, [this] { measure(); }) {}

  Duration recent() const { return recent_; }
  // It reads 0 while it is off.
  void set_on(bool on) {
    if (on == probe_.pending()) return;
    recent_ = 0us;
    probe_.set(due_ = on ? node_.now() + kProbeEvery : kNever);
  }

 private:
  static constexpr Duration kProbeEvery = 25ms;
  // One pause of the process says little about its load.
  static constexpr Duration kLongestCounted = 150ms;
  static constexpr int kProbesRemembered = 8;

  void measure() {
    const Time now = node_.now();
    recent_ += (std::min(now - due_, kLongestCounted) - recent_) / kProbesRemembered;
    probe_.set(due_ = now + kProbeEvery);
  }

  Node& node_;
  Duration recent_{};
  Time due_;
  Timer probe_;
};

}  // namespace duelcast
