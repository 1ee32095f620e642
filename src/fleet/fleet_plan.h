// Deciding which nodes a fleet has, and where they run.
#pragma once

#include "contracts/model/caller_room.h"
#include "contracts/model/media.h"
#include "fleet/fleet_file.h"

namespace duelcast {

// How many nodes a fleet has. They are named "edge0", "relay0", "mixer0", "stage0", "tally0" and so on, cell
// after cell.
struct FleetShape {
  size_t edges = 2;
  size_t relays = 2;
  size_t mixers = 2;
  size_t stage_cells = 1;
  size_t tally_cells = 1;
  size_t cell_size = 3;
  // The logs of each stage cell, and of each tally cell.
  LogNumber shards = 3;
  LogNumber lanes = 6;
  size_t ingests = 0;
};

struct WantedLoad {
  double viewers = 0;
  double battles = 0;
  double votes_per_s = 0;
  // The mean of what viewers receive, and what a host sends.
  double viewer_kbit = 1200;
  double feed_kbit = 2500;
  CodecKind codec = CodecKind::h264;
  // Synthetic only: for one second of one rendition.
  double mix_cpu_ms = 0.2;
  // An edge's CPU for a viewer's TLS handshake, or 0 without TLS.
  double handshake_ms = 0;
  // Hosts who are connected over RTMP or SRT.
  double senders = 0;
  double segment_ms = Media().segment_ms;
  // Of the senders: those whose own H.264 cannot be passed through.
  double transcoded_percent = 25;
  // Hosts who are in a call.
  double callers = 0;
  // What one ingest node takes of those.
  size_t node_callers = kMostCallers;

  double passed_senders() const { return senders * (1 - transcoded_percent / 100); }
  bool is_given() const { return viewers + battles + votes_per_s + senders + callers > 0; }
};

// By the codec's own estimates, which admission uses too. Each rendition has the lowest rung that reaches
// `bits_per_s`, as far as the settings allow.
double mixing_cores(const Media& media, double battles, double viewers, double renditions, double bits_per_s,
                    const Settings& settings);
// The mixing threads that a load needs in all, with no size lowered for lack of them.
double mixing_threads(const WantedLoad& load, const Settings& settings);
// Those of one mixer, in a plan for so many machines. Where the settings leave it to each machine, that must
// have the cores for them.
size_t threads_of_a_mixer(const WantedLoad& load, const Settings& settings, size_t machines);

struct FleetMachine {
  std::string name;
  std::string address;
  // For placing, only their ratios matter.
  uint32_t cores = 1;
  std::string zone;
  std::string region{};
  // Only such a machine gets members of cells.
  bool lasting = true;
};

// An estimate, with a spare of each role that has no cells, and with room on its neighbours for the viewers
// of any machine or zone. The cells' sizes come from `shape`. The other roles suit `edges`, if that is given.
FleetShape shape_for(const WantedLoad& load, const Settings& settings, std::span<const FleetMachine> machines,
                     FleetShape shape, std::optional<size_t> edges = {});

// Adds nodes and cells, not yet placed, until the region has that many that are not draining.
// None gets the name of one of these machines, or of the file's.
void grow(FleetFile& file, const FleetShape& shape, std::span<const FleetMachine> machines = {},
          const std::string& region = {});
// Deals each role's unplaced nodes to the zones, and to their machines, by their cores. A machine with edges
// gets a relay, a mixer and a stage member before any gets a second. Throws Refusal if two members of a cell
// would have to share a machine, or a majority of them a zone. The machines are all in one region.
void place_on_machines(FleetFile& file, const std::vector<FleetMachine>& machines);
// Adds a relay to each of these machines that has several edges and none, so that they share their fetches.
void add_missing_relays(FleetFile& file, const std::vector<FleetMachine>& machines);
// Gives each unplaced node a loopback address of its own, and ports that are free there. The addresses follow
// `block`, or else a random one.
void place_on_loopback(FleetFile& file, std::optional<uint32_t> block = {});
// Deals each role's nodes in turn to that many zones, for a fleet whose nodes share no machine.
void deal_to_zones(FleetFile& file, size_t zones);

}  // namespace duelcast
