// When one battle closed, how late it was allowed to, and what that means for the votes around the close.
#pragma once

#include <set>

#include "check/record.h"

namespace duelcast::check {

// How a battle ended whose final was slow, or whose close was later than allowed.
struct SlowEnd {
  // The service bar's lowest limit.
  static constexpr WallMs kSlowMs = 2000;

  // False if a call ended it.
  bool timed = false;
  WallMs scheduled = 0;
  // The rest count from the schedule.
  WallMs came_ms = 0;
  WallMs allowed_ms = 0;
  WallMs final_cut_ms = 0;
  // Each one's beginning and length.
  std::vector<std::pair<int64_t, WallMs>> spells;
  // Viewers, by their wait for the final as the service bar counts it.
  std::map<WallMs, uint64_t> waits_ms;
};

class Closing {
 public:
  Closing(const BattleId& id, const Record& record);

  void judge_votes(Scores& scores) const;
  // How much later a timed close came than its spells allow.
  Excess excess() const;
  // Adds the close's delay, and the waits for the final. Gives the end if it was slow.
  std::optional<SlowEnd> time(const std::function<Timings&(Sides)>& timings_of, Scores& scores) const;

 private:
  void find_close();
  void find_zero();
  Spans full_doors(const Record& record);
  void find_spells(const Spans& turned_away);
  // Whether it keeps the battle from some of its votes.
  bool stops_voting(const Fault& fault) const;
  void add_spell(WallMs from, WallMs until);
  void add_lack_of_way(const Fault& fault, uint32_t edge);
  // Whether it takes a relay that watched the battle, or an edge that had its viewers or votes.
  bool takes_a_watcher(const Fault& fault) const;
  // The latest that it may close without a spell.
  WallMs on_time() const;
  WallMs earned_by_spells() const;
  WallMs latest_allowed() const;
  bool out_of_time() const;
  bool was_read(const MissedVote& vote) const;
  bool moved_too_far(const MissedVote& vote) const;
  std::optional<Excuse> excuse_for(const MissedVote& vote) const;
  WallMs clock_ran_until() const;
  WallMs final_counts_from() const;
  SlowEnd slow_end(std::map<WallMs, uint64_t> waits_ms) const;
  void judge_outcome(Scores& scores) const;
  void judge_winners(Scores& scores) const;
  void judge_unheard_voters(Scores& scores) const;
  void judge_timely_votes(Scores& scores) const;

  const BattleId& id_;
  const BattleRecord& battle_;
  const CloseRecord& close_;
  const std::vector<Fault>& faults_;
  const Regions& regions_;
  // The times are 0 if unknown. By its clock or by a call, whichever is first.
  WallMs scheduled_ = 0;
  // By its clock, which started only when the battle came to be.
  WallMs due_ = 0;
  // The earliest that its countdown can have reached zero.
  WallMs zero_ = 0;
  // When the close came as far as is known, and the latest that it can have.
  WallMs came_ = 0;
  WallMs came_by_ = 0;
  Spans spells_;
  // Where a span of ignored dials was cut. The nearest dial is taken to be as far from there as it can be.
  std::set<WallMs> dial_cuts_;
};

}  // namespace duelcast::check
