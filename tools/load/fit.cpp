#include "load/fit.h"

#include <fmt/format.h>

#include "fleet/capacity.h"
#include "load/sizing.h"
#include "load/tastes.h"

namespace duelcast::load {
namespace {

// journal/load-rig.md has the runs behind these. Beyond this share of its cores, a machine's edges are late.
constexpr double kFullMachine = 0.84;
// The fullest edge has a quarter more than the mean, and refuses viewers when it is 0.8 busy.
constexpr double kFullEdges = 0.64;
// A virtual machine's link takes up to one core, and all of that when it sends so much.
constexpr double kLinkCoreMbit = 100;

// Votes and viewers are those of the busiest moment.
WantedLoad wanted_by(const Scenario& scenario) {
  WantedLoad load{.viewers = 1.0 * scenario.viewers.count,
                  .battles = 1.0 * scenario.battles.count,
                  .votes_per_s = scenario.votes.per_s,
                  .viewer_kbit = Tastes(scenario.viewers).mean_bits_per_s(scenario.media) / 1000,
                  .feed_kbit = scenario.media.rung_bits_per_s.back() / 1000.0,
                  .codec = scenario.media.codec,
                  .mix_cpu_ms = scenario.media.mix_cpu_us / 1000.0,
                  .segment_ms = 1.0 * scenario.media.segment_ms};
  for (const Event& event : scenario.events) {
    if (event.kind == Event::Kind::join) load.viewers += event.count;
    if (event.kind != Event::Kind::burst) continue;
    load.votes_per_s = std::max(load.votes_per_s,
                                scenario.votes.per_s + event.count / std::max(to_seconds(event.over), 1.0));
  }
  return load;
}

}  // namespace

Fit fit_of(const Scenario& scenario, const TestFleet& fleet, const FleetFile& file, bool across) {
  WantedLoad load = wanted_by(scenario);
  load.handshake_ms = fleet.tls ? 1 : 0;
  double machines = 0;
  double cores = 0;
  double players_cores = 0;
  for (const FleetMachine& machine : fleet.parsed()) {
    const bool plays = std::ranges::count(fleet.players, machine.name) > 0;
    (plays ? players_cores : cores) += machine.cores;
    machines += plays ? 0 : 1;
  }
  const FleetShape shape = shape_of(file);
  const auto edges = static_cast<double>(shape.edges);
  Needs needs = needs_of(load, file.settings, shape, static_cast<size_t>(machines));
  double nodes = load.codec == CodecKind::h264 ? mixing_threads(load, file.settings) : 0;
  for (const auto& [role, busy] : needs.cores) nodes += busy;
  const double playing =
      (load.viewers + load.battles * kHostsPerBattle) * 1000 / load.segment_ms * kPartSegmentCores +
      (load.votes_per_s + scenario.viewers.switches_per_s) * kPartActionCores;
  const double generator = across && players_cores > 0 ? 0 : playing;
  const double sent_mbit = needs.between_machines_mbit_per_s + (across ? needs.viewers_mbit_per_s : 0);
  const double links = std::min(machines, sent_mbit / kLinkCoreMbit);
  const double busy = nodes + generator + links;

  Fit fit{fmt::format(
      "A machine has {:.0f} viewers, and needs {:.1f} of its {:.0f} cores: {:.1f} for its nodes, {:.1f} for "
      "the "
      "generator and {:.1f} for its link, which sends {:.0f} Mbit/s. An edge is {:.2f} busy.",
      load.viewers / machines, busy / machines, cores / machines, nodes / machines, generator / machines,
      links / machines, sent_mbit / machines, needs.cores[Role::edge] / edges)};
  const auto limit = [&fit](double need, double most, std::string_view what, std::string_view cure) {
    if (need > most)
      fit.shortages.push_back(fmt::format("{} would be {:.4g}, over {:.4g}: {}", what, need, most, cure));
  };
  constexpr std::string_view kMoreEdges = "add edges or machines";
  limit(busy / machines, kFullMachine * cores / machines, "a machine's busy cores",
        "add machines, or use longer segments");
  limit(playing - generator, kFullMachine * players_cores, "the players' busy cores", "add players");
  limit(needs.cores[Role::edge] / edges, kFullEdges, "an edge's busy share", kMoreEdges);
  limit(load.viewers / edges, kMostPartConnections, "a part's viewers", kMoreEdges);
  limit(load.viewers / edges, file.settings.edge_viewers, "an edge's viewers", "raise edge_viewers");
  limit(needs.viewers_mbit_per_s / edges, file.settings.edge_mbit_per_s, "an edge's Mbit/s",
        "raise edge_mbit_per_s");
  return fit;
}

}  // namespace duelcast::load
