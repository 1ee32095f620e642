// Checks and times one viewer as it goes. Pass it to client::Viewer as the witness, and it needs nothing more
// than the few calls at the top. Close the viewer at the end of the run, so that open taps and joins count.
#pragma once

#include "check/meter.h"
#include "check/player.h"
#include "check/recorder.h"
#include "client/viewer.h"

namespace duelcast::check {

class Witness final : public client::ViewerListener {
 public:
  explicit Witness(Recorder& recorder) : recorder_(recorder) {}

  // This viewer is slow or stalls now and then, so its figures are reported apart.
  void set_impaired() { impaired_ = true; }
  // It does not read, or reads slowly, or has dropped off the network. That time and the second after it are
  // left out of `switch` and `bitrate`, and it counts as behind until it has caught up.
  void set_stalled(Time now, bool stalled);
  // A node that served its battle or connection fails at `at`. Call it then, or up to 5 s before.
  void hit_by_fault(Time at);
  // For an owner that groups taps later, with Timings::add_tap: it gets all but `impaired` and `in_outage`.
  void divert_taps(std::function<void(const TimedTap&)> take) { diverted_ = std::move(take); }
  // It has waited in vain for the final.
  void give_up_on_final(Time now);

  // False if the viewer's own link may have held the vote up.
  bool times_vote(const client::Cast& cast) const { return !impaired_ && !stalled_since(cast.first_sent); }
  // How long after its cut the last segment came, less the least such time in this run.
  Duration behind_by() const { return lag_ - least_lag_; }

  void on_join(Time now, const BattleId& battle, Layout layout, client::Intent intent) override;
  void on_joined(Time now, Layout layout, const Media& media) override;
  void on_segment(Time now, const client::Arrival& segment) override;
  void on_run_ended(Time now, Code code, std::optional<BattleId> next) override;
  void on_tap(Time now, const client::Tap& tap) override;
  void on_switched(Time now, const client::Tap& tap, Code code) override;
  void on_vote(Time now, const client::Cast& cast) override;
  void on_vote_answered(Time now, const client::Cast& cast, VoteAnswer answer) override;
  void on_bytes(Time now, size_t bytes) override;

 private:
  void check_order(const client::Arrival& segment);
  void check_switch(Time now, const client::Arrival& segment, Time displayed);
  void check_answer_time(Time now, const client::Tap& tap);
  void time_segment(Time now, Player::Showing showing, const IndexRecord& index);
  void time_join(Time now, Code code);
  void time_tap(const TimedTap& answered);
  void time_taps_displayed_by(Time by);
  void meter();
  bool stalled_since(Time from) const { return stall_ends_ >= from; }
  bool disturbed(Time from, Time until) const;
  bool timed(Time from, Time until) const { return !impaired_ && !disturbed(from, until); }

  Recorder& recorder_;
  BattleId battle_;
  BattleRecord* battle_record_ = nullptr;
  std::optional<Media> media_;
  Meter meter_;
  Player player_;
  std::optional<client::Intent> joining_;
  std::optional<Index> last_index_;
  std::optional<client::Tap> switching_;
  // Taps wait here until they are displayed, as a fault before then changes their group.
  std::vector<TimedTap> answered_;
  std::function<void(const TimedTap&)> diverted_;
  std::vector<Time> faults_;
  Time last_segment_;
  Time stall_ends_ = Time::min();
  Duration lag_{};
  Duration least_lag_{};
  Time unmetered_at_;
  Duration unread_{};
  uint32_t unmetered_bytes_ = 0;
  uint16_t newest_tap_ = 0;
  Layout layout_;
  uint8_t rung_ = 0;
  uint8_t metered_rung_ = 0;
  bool impaired_ = false;
  bool behind_ = false;
  bool awaits_final_ = false;
  bool saw_last_ = false;
};

}  // namespace duelcast::check
