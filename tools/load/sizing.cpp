#include "load/sizing.h"

#include <fmt/format.h>
#include <sched.h>

#include "load/ocean.h"
#include "load/plan.h"
#include "load/random.h"

namespace duelcast::load {
namespace {

// What one process can hold at all, with room for a battle's uneven spread and a dead peer's share.
constexpr double kMostConnections = 14'000;
constexpr double kMostEdgeBitsPerS = 400e6;
// In cores, for each of a client's segments or chunks a second, and for each of its actions.
constexpr double kEdgeSegmentCores = 23e-6;
constexpr double kEdgeActionCores = 23e-6;
// A part needs the rest when all its viewers move at once.
constexpr double kBusiestPart = 0.45;
// How busy the other edges may be with all the work of those that a fault takes.
constexpr double kBusiestHelper = 0.7;
// What one process carries with ease.
constexpr double kEasyConnections = 4'000;
constexpr double kEasyActionsPerS = 10'000;
constexpr double kEasyCores = 0.6;
constexpr double kEasyFeedBitsPerS = 300e6;
constexpr double kEasyPhoneBitsPerS = 100e6;
constexpr double kEasyBattles = 1'500;
constexpr double kEasyVotesPerS = 1e6;
// A rendition's cost apart from the scenario's mixing, in cores: for itself, and for each bit a second.
constexpr double kRenditionCores = 1e-4;
constexpr double kBitCores = 2e-10;
// They share the decoding of a battle, and shorten its burst.
constexpr uint32_t kVideoMixerThreads = 4;
// The pace of a part's setup.
constexpr double kOpenedPerS = 50;
constexpr Duration kShortestPhase = 1500ms;
constexpr int kRoundTripsToJoin = 10;

struct Demand {
  double viewers = 0;
  double hosts = 0;
  double mean_bits_per_s = 0;
  double actions_per_s = 0;
  double mixing_cores = 0;
};

double mean_hosts(const Scenario::Battles& battles) {
  const Odds odds(battles.host_mix);
  double mean = 0;
  for (size_t place = 0; place < odds.size(); ++place) mean += odds.share(place) * (place + 2.0);
  return std::max<double>(mean, battles.count <= 8 ? battles.top_hosts : 0);
}

Demand demand_of(const Scenario& scenario) {
  Demand demand{.viewers = 1.0 * scenario.viewers.count,
                .actions_per_s = scenario.votes.per_s + scenario.viewers.switches_per_s};
  double bursts = 0;
  for (const Event& event : scenario.events) {
    if (event.kind == Event::Kind::join) demand.viewers += event.count;
    // Actions all at once must still be out within the generator's 50 ms.
    bursts = std::max(bursts, event.count / std::max(to_seconds(event.over), 0.1));
  }
  demand.actions_per_s += bursts;
  const double hosts = mean_hosts(scenario.battles);
  demand.hosts = hosts * scenario.battles.count;
  const auto& rungs = scenario.media.rung_bits_per_s;
  demand.mean_bits_per_s = std::max(1.0 * rungs[2], (rungs[0] + rungs[1] + rungs[2] + rungs[3]) / 4.0);

  // As if viewers were scattered evenly over the layouts.
  const double layouts = (1 + hosts * hosts) * kSizes;
  const Odds odds = Odds::skewed(scenario.battles.count, scenario.viewers.battle_skew);
  double renditions = 0;
  for (size_t place = 0; place < odds.size(); ++place) {
    renditions += -layouts * std::expm1(-demand.viewers * odds.share(place) / layouts);
  }
  const double mixing = scenario.media.mix_cpu_us * 1e-6 * demand.mean_bits_per_s / rungs.back();
  demand.mixing_cores = scenario.media.codec == CodecKind::h264
                            ? mixing_cores(scenario.media, scenario.battles.count, scenario.viewers.count,
                                           renditions, demand.mean_bits_per_s, {})
                            : renditions * (mixing + kRenditionCores + kBitCores * demand.mean_bits_per_s);
  return demand;
}

size_t faults_on(const Scenario& scenario, Role role, std::optional<Event::Kind> kind = {}) {
  return std::ranges::count_if(scenario.events, [&](const Event& event) {
    return event.hits(role) && event.kind == kind.value_or(event.kind);
  });
}

bool minorities_overlap(const Scenario& scenario, Role role) {
  const auto takes_few = [role](const Event& event) {
    return event.hits(role) && event.kind != Event::Kind::slow && event.pick < Event::Pick::majority;
  };
  for (const Event& one : scenario.events) {
    for (const Event& other : scenario.events) {
      const bool overlap = &one != &other && one.at <= other.at && other.at < one.at + one.outage;
      if (overlap && takes_few(one) && takes_few(other)) return true;
    }
  }
  return false;
}

// Three members cannot readmit a restarted one while another is dead, and two minorities are most of them.
size_t cell_size(const Scenario& scenario) {
  for (const Role role : {Role::tally, Role::stage}) {
    if (minorities_overlap(scenario, role)) return 5;
    if (faults_on(scenario, role, Event::Kind::kill) > 0 && faults_on(scenario, role) > 1) return 5;
  }
  return 3;
}

// What would be `easy`, as far as the cores allow, and at least what is `needed`.
size_t count(double needed, double easy, double cores) {
  return std::ceil(std::max(needed, std::min(easy, std::floor(cores))));
}

Sizing size_one_region(const Scenario& scenario, size_t cores) {
  const Demand demand = demand_of(scenario);
  const auto spares = [&](Role role) -> double {
    return std::max<size_t>(faults_on(scenario, role, Event::Kind::kill), faults_on(scenario, role) > 0);
  };
  // There are as many machines as a cell has members.
  const bool by_machine = std::ranges::any_of(scenario.events, [](const Event& event) {
    return event.role == Event::Role::machine || event.role == Event::Role::twin;
  });
  const double machines = by_machine || scenario.has_regions() ? static_cast<double>(cell_size(scenario)) : 0;
  // Two must be left after the faults, and each machine has every role.
  const auto fewest = [&](Role role) { return std::max(2 + spares(role), machines); };
  const double connections = demand.viewers + demand.hosts;
  const double bits_per_s = demand.viewers * demand.mean_bits_per_s;
  const double feed_bits_per_s = demand.hosts * scenario.media.rung_bits_per_s.back();
  const double left = scenario.loses_a_zone() ? 1 - 1.0 / kLocalZones : by_machine ? 1 - 1 / machines : 1;
  const double segments_per_s = connections / to_seconds(scenario.media.segment());
  const double busy = segments_per_s * kEdgeSegmentCores + demand.actions_per_s * kEdgeActionCores;
  const double helpers = faults_on(scenario, Role::edge) > 0 ? busy / kBusiestHelper : 0;
  const double full =
      std::max({connections / kMostConnections, bits_per_s / kMostEdgeBitsPerS, helpers}) / left;
  const double easy =
      std::max({full, connections / kEasyConnections, demand.actions_per_s / kEasyActionsPerS});

  Sizing sizing;
  FleetShape& shape = sizing.shape;
  shape.edges = count(std::max(full + spares(Role::edge), fewest(Role::edge)), easy, cores / 2.5);
  shape.relays = count(fewest(Role::relay), shape.edges / 6.0, cores / 8.0);
  sizing.mixer_threads = scenario.media.codec == CodecKind::h264 ? kVideoMixerThreads : 1;
  shape.mixers = count(fewest(Role::mixer), demand.mixing_cores / kEasyCores / sizing.mixer_threads,
                       1.0 * cores / sizing.mixer_threads);
  shape.stage_cells = count(
      std::max(1.0, scenario.battles.count / 8000.0),
      std::max(feed_bits_per_s / kEasyFeedBitsPerS, scenario.battles.count / kEasyBattles), cores / 8.0);
  shape.tally_cells = count(1, demand.actions_per_s / kEasyVotesPerS, cores / 8.0);
  shape.cell_size = cell_size(scenario);
  const double carrying = scenario.has_phones() ? bits_per_s / kEasyPhoneBitsPerS : 0;
  const double playing = segments_per_s * kPartSegmentCores + demand.actions_per_s * kPartActionCores;
  sizing.parts =
      count(std::max(connections / kMostPartConnections, std::min(playing / kBusiestPart, 1.0 * cores)),
            std::max(easy, carrying) + feed_bits_per_s / kMostEdgeBitsPerS / 2, cores / 3.0);
  return sizing;
}

}  // namespace

// The first region has the top battle, and so the most viewers or the most mixing.
Sizing size_for(const Scenario& scenario, size_t cores) {
  const Sizing whole = size_one_region(scenario, cores);
  if (!scenario.has_regions()) return whole;
  const Scenario::Regions& regions = scenario.regions;
  const Odds odds = Odds::skewed(scenario.battles.count, scenario.viewers.battle_skew);
  double first = 0;
  for (size_t place = 0; place < odds.size(); place += regions.count) first += odds.share(place);
  Scenario busiest = scenario;
  busiest.viewers.count = std::ceil(scenario.viewers.count * first);
  busiest.battles.count = (scenario.battles.count + regions.count - 1) / regions.count;
  std::erase_if(busiest.events, [](const Event& event) { return event.role == Event::Role::region; });
  Sizing sizing = size_one_region(busiest, std::max<size_t>(cores / regions.count, 1));
  sizing.parts = whole.parts;
  return sizing;
}

void lay_out_regions(FleetFile& file, const Scenario& scenario, const FleetShape& shape) {
  const size_t machines = std::max(kLocalZones, shape.cell_size);
  for (Region region = 0; region < scenario.regions.count; ++region) {
    const size_t before = file.nodes.size();
    grow(file, shape, {}, fmt::format("region{}", region));
    place_on_loopback(file, block_of(region));
    std::map<Role, size_t> dealt;
    for (NodeEntry& node : std::span(file.nodes).subspan(before)) {
      Member& member = node.member;
      const size_t machine = dealt[member.role]++ % machines;
      node.machine = fmt::format("{}-machine{}", member.region, machine);
      if (scenario.loses_a_zone())
        member.zone = fmt::format("{}-zone{}", member.region, machine % kLocalZones);
    }
  }
}

size_t usable_cores() {
  cpu_set_t cores;
  sched_getaffinity(0, sizeof cores, &cores);
  return CPU_COUNT(&cores);
}

std::optional<Duration> setup_time(const Scenario& scenario, size_t parts, bool local) {
  std::optional<Duration> earliest;
  for (const PlannedBattle& battle : plan_battles(scenario)) {
    if (battle.timed)
      earliest = std::min(earliest.value_or(0s), creation_of(battle, scenario.media.segment()));
  }
  if (!earliest) return std::nullopt;
  const Duration opening = kShortestPhase + from_seconds(scenario.battles.count / kOpenedPerS / parts);
  const Duration seating = kShortestPhase +
                           from_seconds(2.0 * scenario.viewers.count / joins_per_second(local) / parts) +
                           kRoundTripsToJoin * scenario.viewers.round_trip;
  const Duration abroad = scenario.has_regions() ? kRoundTripsToJoin * scenario.regions.round_trip : 0s;
  return opening + abroad + std::max(seating, -*earliest);
}

}  // namespace duelcast::load
