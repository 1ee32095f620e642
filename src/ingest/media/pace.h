#pragma once

#include <optional>

#include "base/time.h"

namespace duelcast::ingest {

// Tells whether a track is working off a backlog with which its connection began. The age of that is unknown,
// since no packet of hers has been prompt yet. It is over once her packets come at the pace of their
// timestamps.
class Pace {
 public:
  // `late` is the packet's arrival less its timestamp.
  void note(Duration late, Time now);
  // No packet that has come since then is of such a backlog. kNever while one may be coming.
  Time caught_up(Time now) const;
  // The same for a picture and its sound.
  static Time both_caught_up(const Pace& video, const Pace& sound, Time now);

 private:
  // A short time, and the least lateness in it.
  struct Spell {
    Time began;
    Duration least;
  };

  void judge(const Spell& spell, Time now);
  bool is_flowing(Time now) const;

  std::optional<Spell> spell_;
  std::optional<Spell> last_;
  Time noted_ = kLongAgo;
  Duration promptest_{};
  // When a packet was last well prompter than all before it.
  Time gained_ = kLongAgo;
  // The spells in a row that have kept the pace, and the time before the first of them.
  int in_step_ = 0;
  Time from_ = kLongAgo;
};

}  // namespace duelcast::ingest
