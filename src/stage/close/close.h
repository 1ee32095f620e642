#pragma once

#include <absl/container/btree_set.h>

#include "common/votes/roll_call.h"
#include "stage/close/attendance.h"
#include "stage/close/turnout.h"
#include "stage/commands/watchers.h"

namespace duelcast::stage {

// Proposes one battle's timed close, once no timely vote can still be on its way.
//
// From zero on it calls the battle's watchers, and waits until their marks have reached the *deadline*. That
// is the scheduled close, unless there was a *loss*: votes went back to their senders, a watcher with a stake
// was lost, the battle could take no votes, or a change of leader hid such things. Senders then need time to
// find a way. So the deadline ends a quiet time with no loss and no full door, in which a *witness* was well
// throughout. Any of the edges that the home's viewers fall back on will do. The battle's voters must also
// have been heard shortly before the deadline: see Attendance. journal/calls.md has the reasons.
class Close {
 public:
  struct Schedule {
    // By the cuts so far. It is `fixed` once the last cut before it is committed.
    Time due;
    bool fixed = false;
    // If the clock had never stopped.
    Time on_time;
  };

  Close(Term& term, const Staged& staged, const Watchers& watchers);

  void lose(Time when) { lost_ = std::max(lost_, when); }
  // The last leader had these watchers. Each that does not come back to this one is lost.
  // `unsettled` is its word, or kLongAgo.
  void inherit(std::vector<NodeId> watchers, Time unsettled);
  // A cut has shown some host's video.
  void fed() { last_fed_ = term_.node.now(); }
  // For the next leader: the nodes that may have a stake, and the last loss or wait for voters.
  std::vector<NodeId> staked();
  Time unsettled();
  // See Turnout.
  void note_voters(Time created);
  void take(const CallPost::Address& from, const calls::Mark& mark);
  // Calls or closes, as is due. Gives the time of the next step.
  Time step(const Schedule& schedule);
  std::vector<NodeId> fallbacks() const;

 private:
  std::vector<NodeId> witnesses() const;
  // Of marks that said `well`.
  struct Streak {
    Time from;
    Time to;
    Time heard;
  };

  std::vector<NodeId> watchers();
  Time lost();
  void call(const Schedule& schedule);
  Time next_call() const;
  bool takes_over() const;
  // Says whether no witness is needed for it, or one has been found.
  bool move_deadline(Time due);
  Census::Strangers match_strangers(std::vector<Census::Stranded>& stranded,
                                    std::span<const calls::Voter> sample) const;
  std::vector<Attendance::Displaced> add_stranded(std::vector<calls::Voter>& sample,
                                                  std::span<const Census::Stranded> stranded);
  Attendance::Trace trace(const Census::Stranded& voter, Time settled);
  Attendance::Audience audience(Time zero);
  void hear_voters(Time due);

  Term& term_;
  const Staged& staged_;
  const Watchers& watchers_;
  RollCall roll_{term_.node, term_.services.calls};
  Time began_ = term_.node.now();
  std::vector<NodeId> inherited_;
  Time lost_ = kLongAgo;
  // There has been a loss that still matters.
  bool troubled_ = false;
  Time deadline_ = kLongAgo;
  Time witnessed_ = kLongAgo;
  Attendance attendance_;
  Time last_fed_ = kLongAgo;
  // The edges of stranded voters. They are called whether or not they watch.
  absl::btree_set<NodeId> sought_;
  // By rank: the first call that asked for it.
  absl::btree_map<uint32_t, Time> asked_;
  // The ranks that the next call asks for.
  std::vector<uint32_t> missed_;
  // Of the call since which the voters count as heard.
  Time attended_ = kNever;
  absl::btree_map<NodeId, Streak> streaks_;
  Turnout turnout_{term_, staged_};
  bool proposed_ = false;
};

}  // namespace duelcast::stage
