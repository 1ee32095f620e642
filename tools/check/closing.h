// When one battle closed, how late it was allowed to, and what that means for the votes around the close.
#pragma once

#include "check/record.h"

namespace duelcast::check {

class Closing {
 public:
  Closing(const BattleId& id, const BattleRecord& battle, const std::vector<Fault>& faults);

  void judge_votes(Scores& scores) const;
  // How much later a timed close came than its spells allow.
  Excess excess() const;
  // Adds the close's delay, and the waits for the final.
  void time(Timings& timings) const;

 private:
  void find_close();
  void find_spells();
  WallMs latest_allowed() const;
  WallMs clock_ran_until() const;
  WallMs final_counts_from() const;
  void judge_timely_votes(Scores& scores) const;

  const BattleId& id_;
  const BattleRecord& battle_;
  const CloseRecord& close_;
  const std::vector<Fault>& faults_;
  // The times are 0 if unknown. By its clock or by a call, whichever is first.
  WallMs scheduled_ = 0;
  // By its clock, which started only when the battle came to be.
  WallMs due_ = 0;
  // When the close came as far as is known, and the latest that it can have.
  WallMs came_ = 0;
  WallMs came_by_ = 0;
  Spans spells_;
};

}  // namespace duelcast::check
