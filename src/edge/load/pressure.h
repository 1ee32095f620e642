#pragma once

#include "contracts/model/deadlines.h"
#include "edge/load/jams.h"
#include "runtime/node/node.h"

namespace duelcast {

// Whether an edge has more work than it can do. It measures how busy its loop is, and how late its timers
// have fired. It also looks for jams of its network.
class Pressure {
 public:
  // What the edge does about it. At the last step it also has votes pooled.
  enum Step : uint8_t { none, refuse_new, refuse_resuming };

  // `measured` is called after each probe.
  Pressure(Node& node, std::function<void()> measured)
      : node_(node), probe_(node, [this, measured = std::move(measured)] {
          measure();
          measured();
        }) {}

  Duration lateness() const { return lateness_; }
  Step step() const { return step_; }
  // Its timers are that late now, though perhaps not yet for long.
  bool behind() const { return std::max(last_late_, lateness_) >= int{refuse_resuming} * kStep; }
  // The share of the last second or so in which the event loop was busy.
  double busy_share() const { return busy_share_; }
  // The part of that which went to sending, and the runs that it had meanwhile.
  double sending_share() const { return sending_share_; }
  double mean_runs() const { return mean_runs_; }
  void count_runs(int64_t runs) { runs_ = runs; }
  // How long a message that is read now may have lain unread, and how late its answer may be, together. Its
  // socket shows that it has for at least `unread`.
  Duration own_delay(Duration unread) const {
    return std::max({unread, last_late_, node_.now() - std::min(node_.now(), due_)}) + 2 * lateness_;
  }
  // Timers go first, so they stay on time in a loop that lone votes have filled. Those votes give way once
  // viewers who resume need their time, or once input lies unread for longer than an answer should take.
  void need_time() { needed_time_at_ = node_.now(); }
  void note_unread(Duration unread) {
    if (!probe_.pending()) return;
    unread_ += (std::min<Duration>(unread, 2 * deadline::kVoteAnswer) - unread_) / kProbesRemembered;
    if (unread_ > deadline::kVoteAnswer) need_time();
  }
  Time needed_time_at() const { return needed_time_at_; }
  Jams& jams() { return jams_; }
  // When it last needed fewer packets from a viewer whose own last loss was then.
  Time overloaded_at(Time lost_at) const { return std::max(behind_at_, jams_.short_of_packets_at(lost_at)); }
  bool take_rush() { return jams_.take_rush(runs_, kStep); }
  bool jammed() const { return jams_.jammed(); }
  // It reads 0 while it is off.
  void set_on(bool on) {
    if (on == probe_.pending()) return;
    lateness_ = last_late_ = unread_ = 0us;
    step_ = none;
    busy_share_ = sending_share_ = mean_runs_ = 0;
    was_sending_ = node_.busy_on_timers();
    was_busy_ = node_.busy();
    if (on) jams_.skip_links();
    probe_.set(due_ = on ? node_.now() + kStep : kNever);
  }

 private:
  // The lateness for each step, and the time between probes. It is far less than a player's buffer, and more
  // than a busy machine's scheduler adds.
  static constexpr Duration kStep = 25ms;
  static constexpr int kProbesRemembered = 8;
  static constexpr int kBusyProbesRemembered = 20;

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
    jams_.look_at_links(now);

    const Duration span = now - due_ + kStep;
    const double weight = to_seconds(std::min(span, most)) / to_seconds(kBusyProbesRemembered * kStep);
    const auto follow = [&](double& share, Duration& before, Duration total) {
      share += weight * (to_seconds(total - std::exchange(before, total)) / to_seconds(span) - share);
    };
    follow(busy_share_, was_busy_, node_.busy());
    follow(sending_share_, was_sending_, node_.busy_on_timers());
    mean_runs_ += weight * (static_cast<double>(runs_) - mean_runs_);
    probe_.set(due_ = now + kStep);
  }

  Node& node_;
  Duration lateness_{};
  Duration last_late_{};
  Step step_ = none;
  double busy_share_ = 0;
  double sending_share_ = 0;
  int64_t runs_ = 0;
  double mean_runs_ = 0;
  Time behind_at_;
  Time needed_time_at_;
  Duration unread_{};
  Jams jams_{node_};
  Duration was_busy_{};
  Duration was_sending_{};
  Time due_ = kNever;
  Timer probe_;
};

}  // namespace duelcast
