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
      : was_busy_(node.busy()),
        was_sending_(node.busy_on_timers()),
        was_waiting_(node.world().waited_for_core()),
        due_(node.now() + kLookEvery) {}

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
    const Duration sending = node.busy_on_timers() - std::exchange(was_sending_, node.busy_on_timers());
    follow(sending_share_, sending);
    const double kept = 1 - std::min(to_seconds(span) / to_seconds(kMoment), 1.0);
    moment_.sending = kept * moment_.sending + to_seconds(sending);
    moment_.carried = kept * moment_.carried + to_seconds(written_in_pairs_);
    const Duration waiting = node.world().waited_for_core();
    follow(waiting_share_, waiting - std::exchange(was_waiting_, waiting));
    follow(carried_.singly, std::exchange(written_singly_, 0us));
    follow(carried_.in_pairs, std::exchange(written_in_pairs_, 0us));
    follow(joins_per_s_, std::exchange(joins_, 0) * 1s);
    mean_runs_ += weight * (static_cast<double>(runs) - mean_runs_);
    return span;
  }
  // A run with segments of that length has had a write with so many pictures.
  void note_write(Duration period, int pictures, bool suits_pairs) {
    // In thirds of a lone picture's time. Where it is small, a second adds one, and a bridge or a Hold takes
    // one.
    const Duration cost = period * (pictures == 0 ? 1 : suits_pairs ? 2 + pictures : 3 * pictures);
    written_singly_ += cost / 3;
    written_in_pairs_ += cost / (suits_pairs ? 2 : 3);
  }
  void note_join() { ++joins_; }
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
  // The part of the busy time in which the loop had a core.
  double on_core() const {
    return busy_share_ > 0 ? std::clamp(1 - waiting_share_ / busy_share_, 0.0, 1.0) : 1;
  }
  double mean_runs() const { return mean_runs_; }
  Carried carried() const { return carried_; }
  // How many runs the whole loop could send to in pairs, by what a write has cost in the last moment.
  double most_now() const { return moment_.carried / std::max(moment_.sending, 1e-6); }
  double joins_per_s() const { return joins_per_s_; }

 private:
  static constexpr Duration kLongWait = 400ms;
  static constexpr Duration kMoment = 200ms;
  static constexpr int kLooksRemembered = 8;
  static constexpr int kBusyLooksRemembered = 20;

  Duration lateness_{};
  Duration last_lateness_{};
  Duration unread_{};
  double busy_share_ = 0;
  double sending_share_ = 0;
  double waiting_share_ = 0;
  double joins_per_s_ = 0;
  int joins_ = 0;
  double mean_runs_ = 0;
  Carried carried_;
  struct {
    double sending = 0;
    double carried = 0;
  } moment_;
  Duration written_singly_{};
  Duration written_in_pairs_{};
  Duration was_busy_;
  Duration was_sending_;
  Duration was_waiting_;
  Time due_;
};

}  // namespace duelcast
