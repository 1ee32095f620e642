#pragma once

#include <absl/container/btree_map.h>

#include <deque>

#include "common/battles/battles.h"

namespace duelcast {

// Brings one life of an edge into a battle's roster, with one report under way at a time.
class RosterReporter {
 public:
  // Says whether the log has it. Otherwise the stage has not answered for a few seconds.
  using Saved = std::function<void(bool)>;
  using Summarize = std::function<roster::Summary()>;

  RosterReporter(Node& node, Battles& battles, const BattleId& battle, Summarize summarize);

  uint64_t life() const { return life_; }
  roster::Stamp stamp_of(Time time) const { return roster::stamp_of(time - began_); }
  // Whether the roster keeps that name, as far as is known here.
  bool keeps(roster::Name name) const { return roster::is_kept(name, halvings_); }
  // The summary has changed, or that entry. A report is to go within that time.
  void note(Duration within);
  void note(roster::Name name, const roster::Entry& entry, Duration within);
  // It goes with the next report.
  void note(roster::Spectator::Place place, const roster::Spectator& spectator);
  // The number of the first report that will have what was noted so far.
  uint64_t next() const { return made_ + 1; }
  // `saved` may run at once.
  void await(uint64_t number, Saved saved);
  // Ends the waits that have lasted too long, or all of them once the battle needs no more voters.
  void end_waits(bool voting);
  bool idle() const { return due_ == kNever && saved_ == made_; }

  void take(const roster::Reported& reported);
  // A report for another way, if the usual one brings no answer.
  std::optional<roster::Report> overdue();

 private:
  struct Wait {
    uint64_t number = 0;
    Time until;
    Saved saved;
  };

  roster::Report make();
  void send();
  void schedule();

  Node& node_;
  Battles& battles_;
  BattleId battle_;
  Summarize summarize_;
  uint64_t life_ = node_.world().random();
  Time began_ = node_.now();
  uint8_t halvings_ = 0;
  // Each with the number of the first report that has it.
  absl::btree_map<roster::Name, std::pair<roster::Entry, uint64_t>> unsaved_;
  absl::btree_map<roster::Spectator::Place, std::pair<roster::Spectator, uint64_t>> unsaved_spectators_;
  // The numbers of the last report of each kind.
  uint64_t made_ = 0;
  uint64_t sent_ = 0;
  uint64_t saved_ = 0;
  Time due_ = kNever;
  Time sent_at_ = began_;
  Time unanswered_since_ = kNever;
  Duration patience_;
  std::deque<Wait> waits_;
  Timer send_{node_, [this] { send(); }};
};

}  // namespace duelcast
