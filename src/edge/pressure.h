#pragma once

#include <cmath>

#include "node/node.h"

namespace duelcast {

// Whether an edge has more work than it can do. Its one measure for taking viewers is how late its timers
// have fired. A network that is full leaves those on time, and shows as packets lost on all its connections
// at once.
class Pressure {
 public:
  // What the edge does about it. At the last step it also sends viewers away, if other edges have room.
  enum Step : uint8_t { none, refuse_new, refuse_resuming };

  // `measured` is called after each probe.
  Pressure(Node& node, std::function<void()> measured)
      : node_(node), probe_(node, [this, measured = std::move(measured)] {
          measure();
          measured();
        }) {}

  Duration lateness() const { return lateness_; }
  Step step() const { return step_; }
  // The share of the last second or two in which the event loop was busy.
  double busy_share() const { return busy_share_; }
  // Takes the share of a connection's packets that were lost, with each segment.
  void note_loss(Time now, double share) {
    loss_share_ += (share - loss_share_) / kSegmentsRemembered;
    if (loss_share_ > kFullLossShare || step_ == refuse_resuming) overloaded_at_ = now;
  }
  // When it last needed viewers to send fewer packets.
  Time overloaded_at() const { return overloaded_at_; }
  // It reads 0 while it is off.
  void set_on(bool on) {
    if (on == probe_.pending()) return;
    lateness_ = 0us;
    step_ = none;
    busy_share_ = 0;
    was_busy_ = node_.busy();
    probe_.set(due_ = on ? node_.now() + kStep : kNever);
  }

 private:
  // The lateness for each step, and the time between probes. It is far less than a player's buffer, and more
  // than a busy machine's scheduler adds.
  static constexpr Duration kStep = 25ms;
  static constexpr int kProbesRemembered = 8;
  static constexpr int kBusyProbesRemembered = 60;
  static constexpr double kSegmentsRemembered = 512;
  // Well above what phones lose.
  static constexpr double kFullLossShare = 0.04;

  void measure() {
    const Time now = node_.now();
    // One pause of the process says little about its load.
    const Duration most = 6 * kStep;
    lateness_ += (std::min(now - due_, most) - lateness_) / kProbesRemembered;
    // Taking more work at each dip would add up to an overload, so it has to catch up first.
    const bool catching_up = step_ != none && lateness_ > kStep / 3;
    step_ = static_cast<Step>(
        std::clamp<int64_t>(lateness_ / kStep, catching_up ? refuse_new : none, refuse_resuming));

    const double remembered_s = to_seconds(kBusyProbesRemembered * kStep);
    const Duration worked = node_.busy() - std::exchange(was_busy_, node_.busy());
    busy_share_ *= std::exp(-to_seconds(now - due_ + kStep) / remembered_s);
    busy_share_ += to_seconds(std::min(worked, most)) / remembered_s;
    probe_.set(due_ = now + kStep);
  }

  Node& node_;
  Duration lateness_{};
  Step step_ = none;
  double busy_share_ = 0;
  double loss_share_ = 0;
  Time overloaded_at_;
  Duration was_busy_{};
  Time due_;
  Timer probe_;
};

}  // namespace duelcast
