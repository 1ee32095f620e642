// What a run costs one machine, its parts included.
#pragma once

#include <boost/json/object.hpp>

#include "check/timings.h"
#include "load/usage.h"

namespace duelcast::load {

// Before the name of a node or a part, among a second's figures.
inline constexpr std::string_view kBusyShareOf = "busy_share_of_";

struct MachineUsage {
  std::string name;
  // Of its nodes, at the last close.
  double links = 0;
  double pings = 0;
  // The figures of each second, by its start. That is a wall time on the machine itself, and counts from time
  // 0 in the evidence.
  std::map<int64_t, Reading> seconds;
  // What the clients that it played went through.
  Reading waits;

  // Of the seconds that it has from `first` to before `end`, or 0.
  double mean(std::initializer_list<std::string_view> summed, int64_t first, int64_t end) const;
  // Whether other guests took half a core or more of it, in that second or one of the two before.
  bool was_stolen_from(int64_t second) const;
  // Both ways together.
  double packets_per_s(int64_t first, int64_t end) const {
    return mean({"packets_in", "packets_out"}, first, end);
  }
};

Reading waits_of(const check::Timings& timings, const check::Histogram& lateness);

// One line on what the machines did in the last second that each has told of. Empty if none has.
std::string progress_of(const std::map<std::string, MachineUsage>& machines);

// To the digits that matter, with null for what is infinite.
boost::json::value rounded(double value);
boost::json::object rounded(const Reading& figures);

// Each machine and their mean, from time 0 to `duration` and second by second. It names those that were short
// of CPU.
boost::json::object report_machines(const std::vector<MachineUsage>& machines, Duration duration);

}  // namespace duelcast::load
