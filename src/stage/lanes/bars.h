#pragma once

#include "stage/term.h"

namespace duelcast::stage {

Bar bar_of(const Battle& battle);

// Has the lanes of each voting battle refuse new votes for its removed hosts. Only a lane can tell those
// from the repeats of votes that have counted. A bar also tells them of added time.
class Bars {
 public:
  Bars(Term& term, LaneWatcher& lanes) : term_(term), lanes_(lanes) {}

  void on_change(const Battle& battle);
  void on_barred(const LogId& lane, const Bar& bar);
  // A lane that has gone back lacks what it had logged.
  void on_obeyed(const LogId& lane, const tally::Obeyed& obeyed);
  // Those that the lane may still lack.
  std::vector<Bar> due_in(const LogId& lane) const;
  // Whether every lane has logged the battle's bar, if that names a host. The others are sent it again.
  bool insist(const Battle& battle);
  // The hosts whom every lane is known to refuse.
  HostSet logged(const Battle& battle) const;

 private:
  struct Entry {
    Bar bar;
    // The lanes that have its hosts, and those that have its added time too.
    std::set<LogId> logged;
    std::set<LogId> current;
  };

  Term& term_;
  LaneWatcher& lanes_;
  // By serial.
  std::map<uint64_t, Entry> entries_;
};

}  // namespace duelcast::stage
