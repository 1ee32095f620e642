// All that one part hands to its machine's juror.
#pragma once

#include "check/record.h"
#include "contracts/placement/fleet.h"
#include "load/tap_log.h"
#include "load/usage.h"

namespace duelcast::load {

// What the records of one run have in common.
struct RunIdentity {
  // Of the scenario as scaled.
  uint64_t scenario_hash = 0;
  WallMs start_ms = 0;
  uint32_t parts = 1;
  uint16_t segment_ms = 500;
  // Of the whole fleet, edges in the order of their numbers.
  std::vector<std::string> edge_names;
  std::map<Role, uint64_t> nodes;
  std::vector<std::string> edge_machines;
  // Empty without regions.
  std::vector<Region> edge_regions{};

  bool operator==(const RunIdentity&) const = default;
};

// The generator must perform 99% of its actions within this of their time.
inline constexpr Duration kOnTime = 50ms;

inline constexpr const char* kHeldTaps = "taps held until there was a run";
inline constexpr const char* kDepartures = "viewers who went to another part";
inline constexpr const char* kWelcomes = "viewers who came from another part";

// What parts note beside the checks' record.
struct PartNotes {
  // How long after its scheduled time each action was performed.
  check::Histogram lateness;
  // What the service bar does not judge but a reader wants to know, such as lost connections, by name.
  std::map<std::string, uint64_t> incidents;
  // This process's own, from time 0 to the last close: running, and waiting for a core.
  double cpu_s = 0;
  double starved_s = 0;
  // Of the segments that its viewers received, those from the edges of other machines.
  uint64_t segments_across = 0;
  // What its viewers abroad received, and how often that came straight from another region's edge.
  std::map<Entry, uint64_t> watched_abroad{};
  // See Liveness.
  double live_s = 0;

  void merge(const PartNotes& other);
};

struct PartRecord {
  RunIdentity run;
  // From 1.
  uint32_t part = 1;
  check::Record record;
  TapLog taps;
  PartNotes notes;

  // It keeps its own `run` and `part`.
  void merge(PartRecord other);
  std::string pack() &&;
  // Throws Refusal.
  static PartRecord unpack(std::string_view bytes);
};

}  // namespace duelcast::load
