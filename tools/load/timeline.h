// Where the time of a run goes: when each machine finished each phase, and what its cores did meanwhile.
#pragma once

#include <array>
#include <boost/json/array.hpp>
#include <map>
#include <string>
#include <vector>

#include "base/time.h"

namespace duelcast::load {

// No machine begins one before all have finished the last.
enum class RunPhase : uint8_t {
  meet,
  start_nodes,
  seat,
  seat_timed,
  lead_in,
  play,
  settle,
  pack,
  merge,
  trade,
  judge
};
inline constexpr auto kRunPhaseNames =
    std::to_array<std::string_view>({"meet", "start_nodes", "seat", "seat_timed", "lead_in", "play", "settle",
                                     "pack", "merge", "trade", "judge"});

// Seconds that the usable cores have spent, as the kernel counts them.
struct CoreTime {
  // In programs, and in the kernel, which in a run is nearly all sockets.
  double computing = 0;
  double sending = 0;
  // Idle, with and without a process that waits for the disk.
  double on_disk = 0;
  double waiting = 0;
  // Taken by a hypervisor for its other guests.
  double stolen = 0;

  static CoreTime now();
  double all() const { return computing + sending + on_disk + waiting + stolen; }
  void add(const CoreTime& other, double times = 1);
};

// One machine's, by its own clock until it is shifted.
struct Timeline {
  std::map<RunPhase, WallMs> ends;
  std::map<WallMs, CoreTime> spent;

  // Call it several times a second.
  void keep_up();
  // That finishes the earlier ones too. Only the first call for a phase counts.
  void finish(RunPhase phase);
  // For a setup that is made again.
  void begin_again() { ends.erase(ends.upper_bound(RunPhase::meet), ends.end()); }
  Timeline shifted(Duration by) const;
  CoreTime spent_between(WallMs from, WallMs until) const;
};

// A row for each phase that all machines have finished. They are given by name, with `zero` as time 0.
boost::json::array report_phases(const std::map<std::string, Timeline>& machines, WallMs zero);

}  // namespace duelcast::load
