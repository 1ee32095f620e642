#pragma once

#include "stage/close/close.h"

namespace duelcast::stage {

// A leader's clock for one battle's voting. It stops the countdown, and starts the close at zero.
//
// A *break* is a time of over a second in which one of the battle's lanes is silent, lacks room or cannot
// forward, no edge is heard, or the shard makes no cut. It stops the clock, and counts as a loss for the
// close. BattleState bounds how late stops can make that.
class VotingClock {
 public:
  struct Uses {
    Archive& archive;
    LaneChoice& choice;
    LaneWatcher& lanes;
    CallPost& calls;
    FleetTime& time;
    absl::flat_hash_map<NodeId, Time>& edges_asked;
  };

  // `slot` is when the next cut is due.
  VotingClock(Term& term, const Uses& uses, const Staged& staged, const Watchers& watchers, Time slot);

  // The next cut, with what it says of the clock.
  Step stamped(step::MakeCut cut);
  // For the moment in which a long gap is being checked. A cut without the gap would hide it from the next
  // leader.
  bool holds_cut();
  void on_cut(Time next_slot);
  void take(const CallPost::Address& from, const calls::Mark& mark);
  void take(const roster::Report& report) { close_->take(report); }
  void on_report() { step_.set_soon(); }
  const Close& close() const { return *close_; }

 private:
  // A gap in the cuts that no running member has measured.
  struct Undated {
    // When the newest cut was made.
    WallMs cut_ms;
    // The battle's age then.
    Duration age;
    bool by_agreement;
    // When the battle was created, if there was no gap.
    Time without_gap;
    // Its leader was hearing the lanes.
    bool heard_lanes;
  };

  // Finds the battle's age, if it needs to.
  void date();
  // Asks the machines that have seen the battle begin, and gives them and the lanes a moment to answer.
  bool awaits_other_clocks();
  std::span<const BootMoment> born() const;
  // For how long a lane that has kept running has lacked the shard.
  std::optional<Duration> lanes_gap() const;
  // By a clock that cannot be set.
  std::optional<Duration> measured_gap() const;
  void date_by_wall_clocks();
  // Says whether a break is on.
  bool look();
  bool may_be_in_break() const;
  bool no_edge_works();
  void step();

  Term& term_;
  const Uses& uses_;
  const Staged& staged_;
  const Watchers& watchers_;
  Time slot_;
  Time created_;
  std::optional<Undated> undated_;
  // When the machines of Roll::born were first asked for their clocks.
  Time asked_ = kNever;
  bool checks_gap_ = false;
  // So many machines were heard when Roll::born was last noted.
  size_t born_on_ = 0;
  // When its age was 0, by the newest cut whose age was known.
  WallMs born_by_cuts_;
  // It was created without a tally. Its lanes count as heard at first, which then means nothing.
  bool awaits_tally_;
  // A leader that takes over a running clock gets a second from then to hear the lanes and the edges.
  Time listens_from_ = kLongAgo;
  // When the last leader made its newest cut, if it still heard the lanes then.
  Time lanes_known_ = kLongAgo;
  bool past_zero_ = false;
  // The periods since zero whose cuts were missed without a break. They delay no screen's countdown.
  Duration uncut_grace_ = 0s;
  // Never empty.
  std::optional<Close> close_;
  Timer step_;
};

}  // namespace duelcast::stage
