#pragma once

#include "stage/term.h"

namespace duelcast::stage {

// A leader's clock for one battle's voting. It stops the countdown, and proposes the close.
//
// A *break* begins when the battle's blank votes have not come for a second, or the shard has made no cut for
// that long, and lasts until they come again. It stops the clock. The close needs the grace to have run, time
// for the clients to come back from the last break, and a blank from the end of both. BattleState bounds how
// late all that can make it.
class VotingClock {
 public:
  // `slot` is when the next cut is due.
  VotingClock(Term& term, const Staged& staged, Time slot);

  // Fills in what the next cut says of the clock.
  void stamp(step::MakeCut& cut);
  void on_cut(Time next_slot);
  // Every lane has lately brought a blank, so the bar is current even if the shard cannot hear their
  // leaders.
  bool flowing() const;

 private:
  void look();
  void note_missed_cuts();
  void try_close();

  Term& term_;
  const Staged& staged_;
  Time slot_;
  // When the next cut would have been due under the leader that made the last.
  Time cut_due_;
  Time created_;
  Time proved_ = kLongAgo;
  // When the break began, or kNever. Only a blank from `proof_from_` on can end it.
  Time broken_ = kNever;
  Time proof_from_ = kLongAgo;
  Time not_before_ = kLongAgo;
  Timer close_;
};

}  // namespace duelcast::stage
