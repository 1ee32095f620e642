#pragma once

#include <cmath>

#include "node/node.h"

namespace duelcast {

// How late this node's timers have fired of late, which tells whether it has more work than its core can do.
class Lateness {
 public:
  // `measured` is called after each probe.
  Lateness(Node& node, std::function<void()> measured)
      : node_(node), probe_(node, [this, measured = std::move(measured)] {
          measure();
          measured();
        }) {}

  Duration recent() const { return recent_; }
  // From when it is far behind until it has nearly caught up. Taking more work at each dip in between would
  // add up to an overload.
  bool strained() const { return strained_; }
  // The share of the last second or two in which the event loop was busy.
  double busy_share() const { return busy_share_; }
  // It reads 0 while it is off.
  void set_on(bool on) {
    if (on == probe_.pending()) return;
    recent_ = 0us;
    strained_ = false;
    busy_share_ = 0;
    was_busy_ = node_.busy();
    probe_.set(due_ = on ? node_.now() + kProbeEvery : kNever);
  }

 private:
  static constexpr Duration kProbeEvery = 25ms;
  // Far less than a player's buffer, and more than a busy machine's scheduler adds.
  static constexpr Duration kBehind = 25ms;
  static constexpr Duration kCaughtUp = 8ms;
  // One pause of the process says little about its load.
  static constexpr Duration kLongestCounted = 150ms;
  static constexpr int kProbesRemembered = 8;
  static constexpr Duration kBusyRemembered = 1500ms;

  void measure() {
    const Time now = node_.now();
    recent_ += (std::min(now - due_, kLongestCounted) - recent_) / kProbesRemembered;
    strained_ = recent_ > (strained_ ? kCaughtUp : kBehind);
    const Duration worked = node_.busy() - std::exchange(was_busy_, node_.busy());
    busy_share_ *= std::exp(-to_seconds(now - due_ + kProbeEvery) / to_seconds(kBusyRemembered));
    busy_share_ += to_seconds(std::min(worked, kLongestCounted)) / to_seconds(kBusyRemembered);
    probe_.set(due_ = now + kProbeEvery);
  }

  Node& node_;
  Duration recent_{};
  bool strained_ = false;
  double busy_share_ = 0;
  Duration was_busy_{};
  Time due_;
  Timer probe_;
};

}  // namespace duelcast
