// The figures of the service bar. Viewers on their own bad links, and outages, are left out of all but
// `impaired` and the counts of taps.
#pragma once

#include <map>

#include "check/faults.h"
#include "check/histogram.h"
#include "check/promises.h"
#include "client/viewer.h"

namespace duelcast::check {

// Bits of client::Intent::marks. A tap may be in several groups.
inline constexpr uint8_t kStorm = 1;
inline constexpr uint8_t kCold = 2;
inline constexpr uint8_t kSmall = 4;
// For a join that follows the end of a battle.
inline constexpr uint8_t kAfterEnd = 8;

// A tap with its answer.
struct TimedTap {
  client::Tap tap;
  Code code = Code::ok;
  Time arrived = kNever;
  Time displayed = kNever;

  bool refused() const { return code != Code::ok && code != Code::superseded && code != Code::ended; }
  // Whether it was not yet displayed at a fault, or tapped soon after it.
  bool overlaps(Time fault) const { return overlaps(fault, fault); }
  bool overlaps(Time from, Time until) const {
    return displayed > from && tap.intent.scheduled <= until + kAfterFault;
  }
};

struct SwitchGroup {
  uint64_t count = 0;
  uint64_t refusals = 0;
  // Superseded, or overtaken by the end of the run: in `count`, but not in the histograms.
  uint64_t untimed = 0;
  Histogram to_arrival;
  Histogram to_display;

  void add(const TimedTap& tap);
  void merge(const SwitchGroup& other);
};

struct Timings {
  // Every tap that is in none of the last three.
  SwitchGroup all;
  SwitchGroup storm;
  SwitchGroup cold;
  SwitchGroup small;
  // By the fault's wall time.
  std::map<WallMs, SwitchGroup> fault_hit;
  SwitchGroup impaired;
  SwitchGroup in_outage;
  // Those of `all` and `fault_hit` that were refused, by cause. Only a load run fills it in.
  std::map<std::string, Spread> refused_taps;

  // Every join, and those marked kAfterEnd by themselves.
  Histogram join;
  Histogram join_after_end;
  Histogram camera_to_screen;
  Histogram vote_ack;
  // The same, by the second of wall time in which each was first sent, and by its verdict.
  std::map<std::pair<uint64_t, Verdict>, Histogram> votes_by_second;
  // These three are filled in by judge(). The second counts from when each close came, and the third is how
  // late that was.
  Histogram final_on_screen;
  Histogram final_after_close;
  Histogram close_delay;

  uint64_t watched_us = 0;
  uint64_t stalled_us = 0;
  uint64_t broken_runs = 0;
  // Bitrates, summed over the segments of viewers of the automatic size. A bridge gives nothing.
  uint64_t auto_bits_asked = 0;
  uint64_t auto_bits_given = 0;

  // Adds it to the groups of the faults that hit it, or else to those of its marks.
  void add_tap(const TimedTap& tap, std::span<const WallMs> hits);
  double stall_share() const;
  void merge(const Timings& other);
};

}  // namespace duelcast::check
