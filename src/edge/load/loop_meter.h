#pragma once

#include "contracts/model/deadlines.h"
#include "runtime/node/node.h"

namespace duelcast {

// Measures how late and how busy an edge's loop is, and what it gets done. The figures cover the last second
// or so.
class LoopMeter {
 public:
  static constexpr Duration kLookEvery = 25ms;

  // How many runs the edge's writes would keep live, with one segment in each and with two where they fit.
  struct Carried {
    double singly = 0;
    double in_pairs = 0;
  };

  // All figures start at 0.
  explicit LoopMeter(const Node& node)
      : was_busy_(node.busy()), was_sending_(node.busy_on_timers()), due_(node.now() + kLookEvery) {}

  // Call it when it is `due`. Viewers may have `waited` for their turns. Returns the time since the last
  // look.
  Duration look(const Node& node, int64_t runs, Duration waited) {
    const Time now = node.now();
    // One pause of the process says little about its load, but two long ones in a row do.
    const Duration most = 6 * kLookEvery;
    const Duration before = std::exchange(last_lateness_, std::max(now - due_, waited));
    lateness_ += (std::min(last_lateness_, most) - lateness_) / kLooksRemembered;
    if (std::min(before, last_lateness_) >= kLongWait) lateness_ = most;

    const Duration span = now - std::exchange(due_, now + kLookEvery) + kLookEvery;
    const double weight = to_seconds(std::min(span, most)) / to_seconds(kBusyLooksRemembered * kLookEvery);
    const auto follow = [&](double& share, Duration more) {
      share += weight * (to_seconds(more) / to_seconds(span) - share);
    };
    follow(busy_share_, node.busy() - std::exchange(was_busy_, node.busy()));
    follow(sending_share_, node.busy_on_timers() - std::exchange(was_sending_, node.busy_on_timers()));
    follow(carried_.singly, std::exchange(written_singly_, 0us));
    follow(carried_.in_pairs, std::exchange(written_in_pairs_, 0us));
    mean_runs_ += weight * (static_cast<double>(runs) - mean_runs_);
    return span;
  }
  // A run with segments of that length has had a write.
  void note_write(Duration period, bool suits_pairs) {
    written_singly_ += period;
    written_in_pairs_ += period * (suits_pairs ? 2 : 1);
  }
  // A tap has lain in its socket for so long.
  void note_unread(Duration unread) {
    unread_ += (std::min<Duration>(unread, 2 * deadline::kVoteAnswer) - unread_) / kLooksRemembered;
  }

  Time due() const { return due_; }
  Duration lateness() const { return lateness_; }
  Duration last_lateness() const { return last_lateness_; }
  Duration unread() const { return unread_; }
  double busy_share() const { return busy_share_; }
  // The part of that which went to sending, and the runs that the edge had meanwhile.
  double sending_share() const { return sending_share_; }
  double mean_runs() const { return mean_runs_; }
  Carried carried() const { return carried_; }

 private:
  static constexpr Duration kLongWait = 400ms;
  static constexpr int kLooksRemembered = 8;
  static constexpr int kBusyLooksRemembered = 20;

  Duration lateness_{};
  Duration last_lateness_{};
  Duration unread_{};
  double busy_share_ = 0;
  double sending_share_ = 0;
  double mean_runs_ = 0;
  Carried carried_;
  Duration written_singly_{};
  Duration written_in_pairs_{};
  Duration was_busy_;
  Duration was_sending_;
  Time due_;
};

}  // namespace duelcast
