// The fixed steps of a run, which its first machine orders and every machine carries out. None names a
// program or a path, and a machine acts only on nodes that its own fleet file gives it.
#pragma once

#include <variant>

#include "load/firewall.h"
#include "load/machine_usage.h"
#include "load/timeline.h"
#include "load/victims.h"

namespace duelcast::load {

// How far a part has come. One that rests has nothing open, but another part's viewers may still come to it.
enum class Progress : uint8_t { starting, prepared, seated, resting, finished };

// Of several parts together.
struct PartsState {
  // The slowest part's, and the longest that one took to be prepared.
  Progress progress = Progress::finished;
  double preparing_s = 0;
  // The viewers who have left for another part, and those who have come from one.
  uint64_t departures = 0;
  uint64_t welcomes = 0;

  void add(const PartsState& other) {
    progress = std::min(progress, other.progress);
    preparing_s = std::max(preparing_s, other.preparing_s);
    departures += other.departures;
    welcomes += other.welcomes;
  }
  bool at_rest() const { return progress >= Progress::resting && departures == welcomes; }
  bool operator==(const PartsState&) const = default;
};

namespace order {

// Ends whatever an earlier attempt has left. All machines must have done so before any starts its nodes,
// which would otherwise copy the old ones' data.
struct Clear {};
struct StartNodes {};
struct AwaitNodes {};
struct StartParts {
  uint64_t key = 0;
  std::map<CellNumber, Epoch> epochs;
};
struct Look {};
struct SetZero {
  WallMs wall_ms = 0;
};
struct CopyDisks {};
// A notice for the parts, as its line.
struct Tell {
  std::string line;
};
// Reads the counters of these nodes, which are about to fail.
struct Sample {
  std::vector<std::string> nodes;
};
// At time 0, and at the last close.
struct Meter {
  bool running = false;
};
// What these nodes, and those of these roles, do for the battles that are live at that time.
struct Survey {
  std::vector<Role> roles;
  uint64_t at_ms = 0;
  std::vector<std::string> nodes;
};
// Notes the CPU that each node has used so far, for the `slow` event with that number.
struct Weigh {
  uint32_t event = 0;
};
// Each group of nodes is on one machine. With none, it ends the event.
struct Slow {
  uint32_t event = 0;
  std::vector<std::vector<std::string>> groups;
};
// The first two replace the earlier ones.
struct Change {
  std::vector<std::string> failed;
  std::vector<Cut> cuts;
  std::vector<std::string> pause;
  std::vector<std::string> kill;
  std::vector<std::string> resume;
  std::map<std::string, Event::Disk> start;
};
// These regions reach no other. It replaces the earlier one.
struct Isolate {
  std::vector<Region> regions;
};
// No viewer travels any more, so the parts that rest may finish.
struct Dismiss {};
// The last three give the verdict. Each machine stops its nodes, and merges its parts' records.
struct Finish {};
// The machines send each other what they saw of each other's battles.
struct Trade {};
struct Judge {
  // See Juror::common.
  std::string common;
  // As their lines.
  std::vector<std::string> notices;
};
// Ends the parts and the nodes of a run that has broken down.
struct Abandon {};

}  // namespace order

using Order = std::variant<order::Clear, order::StartNodes, order::AwaitNodes, order::StartParts, order::Look,
                           order::SetZero, order::CopyDisks, order::Tell, order::Sample, order::Meter,
                           order::Survey, order::Weigh, order::Slow, order::Change, order::Isolate,
                           order::Dismiss, order::Finish, order::Trade, order::Judge, order::Abandon>;

struct Answer {
  // Why the order could not be carried out, or empty.
  std::string error;
  // Its seconds are those since the last answer.
  MachineUsage machine;

  // To Look and Clear.
  std::optional<PartsState> parts;
  // To Survey.
  Loads loads;
  // To Finish.
  FleetUsage usage;
  // Also to Abandon.
  std::vector<std::string> failures;
  // To Trade, what its juror has in common with the others, and to Judge its judgement.
  std::string packed;
  // To Trade: what it sent to the others.
  uint64_t traded_bytes = 0;
  // To Judge.
  Timeline timeline;
};

}  // namespace duelcast::load
