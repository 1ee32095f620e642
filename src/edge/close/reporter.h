#pragma once

#include <absl/container/btree_map.h>
#include <absl/container/flat_hash_set.h>

#include <deque>

#include "common/battles/battles.h"

namespace duelcast {

// Brings one life of an edge into a battle's roster, with one report under way at a time.
//
// It numbers the runs, and lists only a sample of the names and those that are singled out. In a battle from
// before format 11 it gives no numbers, and its sample has all names.
class RosterReporter {
 public:
  // Says whether the log has it. Otherwise the stage has not answered for a few seconds.
  using Saved = std::function<void(bool)>;
  using Summarize = std::function<roster::Summary()>;
  // Of a run. Overtime voids `heard`, and one that is `withdrawn` was no voter's.
  enum class Standing : uint8_t { open, heard, left, withdrawn };

  // `battles` must have the battle.
  RosterReporter(Node& node, Battles& battles, const BattleId& battle, Summarize summarize);

  uint64_t life() const { return life_; }
  roster::Stamp stamp_of(Time time) const { return roster::stamp_of(time - began_); }
  // Whether the roster keeps that name, as far as is known here.
  bool keeps(roster::Name name) const { return roster::is_kept(name, halvings_); }
  bool lists(roster::Name name, const roster::Entry& entry) const {
    return keeps(name) && entry.is_listed(name, sample_);
  }
  // Shrinks the sample to suit so many names.
  void note_audience(size_t names);
  // The same, or enlarges it and says so. All entries must then be noted again.
  bool resample(size_t names);

  // Gives the run's number from now on, or 0 for none. A run that has left and comes back gets a new one.
  // These changes go with the next report.
  roster::Number restate(roster::Number number, Standing standing);
  // Gives a new number, which takes the place of the pass and of the run's `last` one here. It must never be
  // withdrawn.
  roster::Number take_over(const roster::Pass& pass, roster::Number last);
  void void_heard();
  // The client of a new number can show no pass if it moves.
  void note_passless(roster::Number number, uint64_t visit);
  void note_http(roster::Number number, uint64_t visit);

  // The summary has changed, or that entry. A report is to go within that time.
  void note(Duration within);
  void note(roster::Name name, const roster::Entry& entry, Duration within);
  // The same for a change by the close's last ping, which the entry's number may tell by itself.
  void note_answer(roster::Name name, const roster::Entry& entry, Duration within);
  // The number of the first report that will have what was noted so far.
  uint64_t next() const { return made_ + 1; }
  bool has_saved(uint64_t number) const { return number <= saved_; }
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

  // A way to the stage: the last report that took it, and when one last had all that was unsaved.
  struct Way {
    uint64_t last = 0;
    Time repeated = kLongAgo;
  };
  // Each item has the number of the first report that has it.
  template <class Key, class Item>
  using Unsaved = absl::btree_map<Key, std::pair<Item, uint64_t>>;

  roster::Report make(Way& way);
  void send();
  void schedule();

  Node& node_;
  Battles& battles_;
  BattleId battle_;
  bool numbered_;
  Summarize summarize_;
  uint64_t life_ = node_.world().random();
  Time began_ = node_.now();
  uint8_t halvings_ = 0;
  // See Entry::is_listed, and the first report that has its last rise.
  uint8_t sample_ = 0;
  uint64_t sample_report_ = 0;
  // In a rush, the sample soon loses most of its names again. So those who stay are held back until then.
  Time rush_until_ = kLongAgo;
  absl::btree_map<roster::Name, roster::Entry> held_;
  roster::Number given_ = 0;
  NumberSet staying_;
  NumberSet heard_;
  Unsaved<roster::Name, roster::Entry> unsaved_;
  // Those of them that have had no change but by `note_answer`.
  absl::flat_hash_set<roster::Name> only_answered_;
  Unsaved<roster::Number, Standing> unsaved_standings_;
  Unsaved<roster::Number, roster::Pass> unsaved_moves_;
  Unsaved<roster::Number, uint64_t> unsaved_passless_;
  Unsaved<roster::Number, uint64_t> unsaved_http_;
  // The numbers of the last report, and of the last that the log has.
  uint64_t made_ = 0;
  uint64_t saved_ = 0;
  Way usual_;
  Way with_marks_;
  Time due_ = kNever;
  Time sent_at_ = began_;
  Time unanswered_since_ = kNever;
  Duration patience_;
  std::deque<Wait> waits_;
  Timer send_{node_, [this] { send(); }};
};

}  // namespace duelcast
