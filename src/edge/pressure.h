#pragma once

#include <cmath>

#include "runtime/node/node.h"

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
  // How long a message that is read now may have lain unread, and how late its answer may be, together.
  Duration own_delay() const {
    return std::max(last_late_, node_.now() - std::min(node_.now(), due_)) + 2 * lateness_;
  }
  // Takes the share of a connection's packets that were lost, with each segment.
  void note_loss(Time now, std::optional<double> share) {
    if (share) loss_share_ += (*share - loss_share_) / kSegmentsRemembered;
    if (share) hit_share_ += ((*share > kFullLossShare ? 1 : 0) - hit_share_) / kSegmentsRemembered;
    if (hit_share_ > kJamShare) {
      hit_share_ = 0;
      jammed_at_ = now;
    }
    if (loss_share_ <= kFullLossShare) return;
    loss_share_ = 0;
    full_at_ = now;
  }
  // When it last needed fewer packets from a viewer whose own last loss was then. Others' losses count
  // against a viewer only in a jam.
  Time overloaded_at(Time lost_at) const {
    return std::max({behind_at_, jammed_at_, std::min(full_at_, lost_at)});
  }
  // Its own network drops packets, so further connections would only add to that.
  bool jammed() const { return node_.now() < jammed_at_ + World::kLinkReset; }
  // It reads 0 while it is off.
  void set_on(bool on) {
    if (on == probe_.pending()) return;
    lateness_ = last_late_ = 0us;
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
  // So many clean paths do not begin to lose packets at once for causes of their own.
  static constexpr double kJamShare = 0.3;

  void measure() {
    const Time now = node_.now();
    // One pause of the process says little about its load.
    const Duration most = 6 * kStep;
    last_late_ = now - due_;
    lateness_ += (std::min(last_late_, most) - lateness_) / kProbesRemembered;
    // Taking more work at each dip would add up to an overload, so it has to catch up first.
    const bool catching_up = step_ != none && lateness_ > kStep / 3;
    step_ = static_cast<Step>(
        std::clamp<int64_t>(lateness_ / kStep, catching_up ? refuse_new : none, refuse_resuming));
    if (step_ == refuse_resuming) behind_at_ = now;

    const double remembered_s = to_seconds(kBusyProbesRemembered * kStep);
    const Duration worked = node_.busy() - std::exchange(was_busy_, node_.busy());
    busy_share_ *= std::exp(-to_seconds(now - due_ + kStep) / remembered_s);
    busy_share_ += to_seconds(std::min(worked, most)) / remembered_s;
    probe_.set(due_ = now + kStep);
  }

  Node& node_;
  Duration lateness_{};
  Duration last_late_{};
  Step step_ = none;
  double busy_share_ = 0;
  double loss_share_ = 0;
  Time behind_at_;
  Time full_at_;
  double hit_share_ = 0;
  Time jammed_at_;
  Duration was_busy_{};
  Time due_ = kNever;
  Timer probe_;
};

}  // namespace duelcast
