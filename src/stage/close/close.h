#pragma once

#include "common/votes/roll_call.h"
#include "stage/close/attendance.h"
#include "stage/commands/watchers.h"

namespace duelcast::stage {

// Proposes one battle's timed close, once no timely vote can still be on its way.
//
// From zero on it calls the battle's watchers, and waits until their marks have reached the *deadline*. That
// is the scheduled close, unless there was a *loss*: votes went back to their senders, a watcher with a stake
// was lost, the battle could take no votes, or a change of leader hid such things. Senders then need time to
// find a way. So the deadline ends a quiet time with no loss and no client kept out, in which a *witness* was
// well throughout. Any of the edges that the home's viewers fall back on will do. The battle's voters must
// also have been heard to the end, or have gone: see Attendance. journal/calls.md has the reasons.
class Close {
 public:
  struct Schedule {
    // By the cuts so far. It is `fixed` once the last cut before it is committed.
    Time due;
    bool fixed = false;
    // If the clock had never stopped.
    Time on_time;
  };

  // `created` is when the battle's age was 0. Its clock may correct that.
  Close(Term& term, CallPost& calls, const Staged& staged, const Watchers& watchers, const Time& created);

  void lose(Time when, calls::Blame blame);
  // The last leader had these watchers. Each that does not come back to this one is lost.
  // `unsettled` is its word, or kLongAgo.
  void inherit(std::vector<NodeId> watchers, Time unsettled);
  // A cut has shown some host's video.
  void fed() { last_fed_ = term_.node.now(); }
  // For the next leader: the nodes that may have a stake, and the last loss or wait for voters.
  std::vector<NodeId> staked();
  Time unsettled();
  // Proposes it.
  void take(const roster::Report& report);
  void take(const CallPost::Address& from, const calls::Mark& mark);
  // Calls or closes, as is due. Gives the time of the next step.
  Time step(const Schedule& schedule);
  // The edges that the battle's viewers turn to, in the nearest region where one of them serves.
  std::vector<NodeId> fallbacks() const;
  // Overtime has a close of its own.
  bool of_overtime() const { return overtime_; }
  // As of the last step.
  const std::vector<Awaited>& awaited() const { return awaited_; }

 private:
  std::vector<NodeId> witnesses() const;
  // Of marks that said `well`.
  struct Streak {
    Time from;
    Time to;
    Time heard;
  };

  struct Quiet {
    Time deadline = kLongAgo;
    // There has been a loss that still matters.
    bool troubled = false;
    Time witnessed = kLongAgo;
    // For the deadline's last move.
    calls::Blame blame;
  };

  std::vector<NodeId> watchers();
  Time lost();
  void call(const Schedule& schedule);
  Time next_call() const;
  bool takes_over() const;
  // Says whether no witness is needed for it, or one has been found.
  bool move_deadline(Time due);
  bool extend(Quiet& quiet, Time due, Time lost, calls::Blame blame, const calls::Mark& sum) const;
  void note_wait(const Schedule& schedule, bool signed_off, bool settled);
  void hear_voters(Time due);
  bool lacks_no_voter(Time due) const;
  // Whether a voter who was sent on, and is in that state, has arrived nowhere. Only those count whose edge
  // has reported since then.
  bool lacks_mover(calls::Movers::State state, Time since = kLongAgo) const;
  // Says whom, for the log, or is empty.
  std::string_view awaited_at_doors(Time due) const;
  bool awaits_clearings();
  bool awaits_players(const Schedule& schedule) const;
  const absl::flat_hash_set<roster::Name>& banned_names();
  bool awaits_lanes() const;
  roster::Stamp age_at(Time time) const;

  Term& term_;
  CallPost& calls_;
  const Staged& staged_;
  const Watchers& watchers_;
  const Time& created_;
  bool overtime_ = staged_.battle.overtime;
  RollCall roll_{term_.node, calls_};
  Time began_ = term_.node.now();
  std::optional<Index> began_at_cut_ = staged_.battle.newest;
  std::vector<NodeId> inherited_;
  Time lost_ = kLongAgo;
  calls::Blame blame_;
  // As of the roll's last sum: see Mark::missed.
  Time missed_ = kLongAgo;
  // With the watchers that are still silent, and as it would be without them.
  Quiet quiet_;
  Quiet if_they_return_;
  Attendance attendance_;
  Time last_fed_ = kLongAgo;
  // See Call::hear_from. It is known from zero on.
  Time hear_from_ = kNever;
  // The voters are looked at again by then, and whenever the marks reach the deadline.
  Time next_hearing_ = kLongAgo;
  bool heard_settled_ = false;
  Time settled_at_ = kLongAgo;
  // The platform has signed off and every voter is heard to the end, so no loss can have cost a timely vote.
  bool all_have_spoken_ = false;
  // Of the call since which the voters count as heard.
  Time attended_ = kNever;
  // Only the doors keep them from that.
  std::string_view at_doors_;
  // By then the votes of those who were at doors have reached an edge.
  Time let_in_ = kLongAgo;
  absl::btree_map<NodeId, Streak> streaks_;
  // When an edge last was: see Summary::behind.
  Time behind_ = kLongAgo;
  absl::flat_hash_set<roster::Name> banned_;
  size_t bans_ = 0;
  std::vector<Awaited> awaited_;
  // For the log: what it has waited for, each with how late it was when that began.
  std::vector<std::pair<std::string, Duration>> waits_;
  bool proposed_ = false;
};

}  // namespace duelcast::stage
