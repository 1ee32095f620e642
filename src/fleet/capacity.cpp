#include "fleet/capacity.h"

#include <cmath>
#include <numeric>
#include <set>

#include "contracts/placement/homes.h"

namespace duelcast {
namespace {

// As in scenarios/peak.toml. The shares are of battles with 2 to 6 hosts.
constexpr double kBattleSkew = 1.1;
constexpr double kTasteSkew = 1.5;
constexpr std::array kHostMix = {0.3, 0.1, 0.35, 0.05, 0.2};

// Seconds of CPU, fitted to the runs in journal/capacity-model.md.
// A viewer's reports and pings come as often with any length of segment.
constexpr double kEdgeViewer = 12e-6;
constexpr double kEdgeSend = 18.5e-6;
constexpr double kEdgeFetch = 18e-6;
constexpr double kEdgeVote = 26e-6;
constexpr double kEdgeGbit = 0.1;
constexpr double kEdgeTlsGbit = 0.18;
constexpr double kRelaySend = 15e-6;
constexpr double kMixerSegment = 34e-6;
constexpr double kMixerGbit = 0.4;
// Of each member of a cell.
constexpr double kStageChunk = 21e-6;
constexpr double kStageGbit = 0.66;
constexpr double kTallyBattle = 28e-6;
constexpr double kTallyVote = 0.36e-6;
// Cores for a sender of 720p, by journal/passing-through.md.
constexpr double kPassedSender = 0.025;
constexpr double kTranscodedSender = 0.2;
// The same for a host in a call of six, by journal/hosts-call.md.
constexpr double kCaller = 0.032;
// The cores of a node with next to no work.
constexpr double kIdleEdge = 0.01;
constexpr double kIdleRelay = 0.021;
constexpr double kIdleMixer = 0.001;
constexpr double kIdleStage = 0.016;
constexpr double kIdleTally = 0.067;

// How often a feed's bytes cross to another machine, with the log's entries for them.
constexpr double kFeedCrossings = 2.2;
// A cell of five sends four thirds of each chunk in place of two copies.
constexpr double kSavedByPieces = 2.0 / 3;
// Beyond that, from a home without a stage member.
constexpr double kStagelessCrossings = 3;
// The same for a rendition and each further machine that has its viewers. Relays pass on what their own
// machine does not watch, and viewers who were handed on are outside their battle's edges.
constexpr double kRenditionCrossings = 1.22;
// On its way to its lane, in the log's copies, and for its answer.
constexpr double kVoteGbit = 1.25e-6;

std::vector<double> skewed_shares(size_t count) {
  std::vector<double> shares;
  for (size_t place = 1; place <= count; ++place) shares.push_back(std::pow(place, -kTasteSkew));
  const double sum = std::reduce(shares.begin(), shares.end());
  for (double& share : shares) share /= sum;
  return shares;
}

// How many different layouts so many viewers of one battle watch. The top battle has six hosts.
double layouts_among(double viewers, bool top) {
  const std::vector<double> sizes = skewed_shares(kSizes);
  double layouts = 0;
  for (size_t hosts = top ? kSeats : 2; hosts <= kSeats; ++hosts) {
    for (const double focus : skewed_shares(1 + hosts * hosts)) {
      for (const double size : sizes)
        layouts += (top ? 1 : kHostMix[hosts - 2]) * (1 - std::pow(1 - focus * size, viewers));
    }
  }
  return layouts;
}

// Of renditions: those that edges take, those that go to other machines, and those that relays give to edges.
struct Streams {
  double at_edges = 0;
  double crossing = 0;
  double relayed = 0;
};

Streams streams_of(const WantedLoad& load, const Settings& settings, double edges, double machines) {
  Streams streams;
  bool top = true;
  for_audiences(load.battles, load.viewers, [&](double audience, double count) {
    const double width =
        std::min<double>(edges, edges_for_audience(audience, std::lround(1000 * load.feed_kbit), settings));
    const double homes = std::min(width, std::ceil(width * machines / edges));
    const double at_edges = count * width * layouts_among(audience / width, top);
    streams.at_edges += at_edges;
    streams.relayed += at_edges * (homes - 1) / homes;
    streams.crossing += count * (homes - 1) * layouts_among(audience / homes, std::exchange(top, false));
  });
  return streams;
}

}  // namespace

void for_audiences(double battles, double viewers, const std::function<void(double, double)>& visit) {
  std::vector<std::pair<double, double>> groups;
  double all = 0;
  for (uint64_t rank = 1, last = std::llround(battles), count = 0; rank <= last; rank += count) {
    count = std::min(1 + rank / 20, last - rank + 1);
    const auto& [weight, size] =
        groups.emplace_back(std::pow(0.5 * (2 * rank + count - 1), -kBattleSkew), count);
    all += weight * size;
  }
  for (const auto& [weight, size] : groups) visit(viewers * weight / all, size);
}

double renditions_of(const WantedLoad& load) { return streams_of(load, {}, 1, 1).at_edges; }

FleetShape shape_of(const FleetFile& file, const std::string& region) {
  std::map<Role, size_t> nodes;
  std::set<CellNumber> stage_cells;
  for (const NodeEntry& node : file.nodes) {
    if (node.member.region != region) continue;
    ++nodes[node.member.role];
    if (node.member.role == Role::stage) stage_cells.insert(node.member.cell);
  }
  const size_t size = stage_cells.empty() ? 1 : nodes[Role::stage] / stage_cells.size();
  return {nodes[Role::edge],  nodes[Role::relay],        nodes[Role::mixer],
          stage_cells.size(), nodes[Role::tally] / size, size};
}

Needs needs_of(const WantedLoad& load, const Settings& settings, const FleetShape& shape, size_t machines) {
  const auto real = [](size_t count) { return static_cast<double>(count); };
  const double homes = std::max(real(machines), 1.0);
  const Streams streams = streams_of(load, settings, std::max(real(shape.edges), homes), homes);
  const double per_s = 1000.0 / load.segment_ms;
  const double stream_gbit = load.viewer_kbit / 1e6;
  const double hosts = load.battles * kHostsPerBattle;
  const double feeds_gbit = hosts * load.feed_kbit / 1e6;
  const double members = real(shape.cell_size);
  const double mixing = load.codec == CodecKind::synthetic
                            ? load.mix_cpu_ms / 1000 * load.viewer_kbit / std::max(load.feed_kbit, 1.0)
                            : 0;

  Needs needs;
  needs.cores[Role::edge] =
      load.viewers * (kEdgeViewer + per_s * kEdgeSend +
                      stream_gbit * (load.handshake_ms > 0 ? kEdgeTlsGbit : kEdgeGbit)) +
      streams.at_edges * per_s * kEdgeFetch + load.votes_per_s * kEdgeVote + real(shape.edges) * kIdleEdge;
  needs.cores[Role::relay] = streams.relayed * per_s * kRelaySend + real(shape.relays) * kIdleRelay;
  needs.cores[Role::mixer] =
      renditions_of(load) * (per_s * kMixerSegment + stream_gbit * kMixerGbit + mixing) +
      real(shape.mixers) * kIdleMixer;
  needs.cores[Role::stage] = members * (hosts * per_s * kStageChunk + feeds_gbit * kStageGbit +
                                        real(shape.stage_cells) * kIdleStage);
  needs.cores[Role::tally] = members * (load.battles * kTallyBattle + load.votes_per_s * kTallyVote +
                                        real(shape.tally_cells) * kIdleTally);
  if (load.senders + load.callers > 0) {
    needs.cores[Role::ingest] = load.passed_senders() * kPassedSender +
                                (load.senders - load.passed_senders()) * kTranscodedSender +
                                load.callers * kCaller;
  }
  needs.viewers_mbit_per_s = 1000 * load.viewers * stream_gbit;
  if (machines > 1) {
    const double stageless = std::max(1 - members * real(shape.stage_cells) / homes, 0.0);
    needs.between_machines_mbit_per_s =
        1000 * (feeds_gbit * (kFeedCrossings - (shape.cell_size == 5 ? kSavedByPieces : 0) +
                              stageless * kStagelessCrossings) +
                streams.crossing * stream_gbit * kRenditionCrossings + load.votes_per_s * kVoteGbit);
  }
  return needs;
}

}  // namespace duelcast
