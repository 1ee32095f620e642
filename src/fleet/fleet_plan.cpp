#include "fleet/fleet_plan.h"

#include <absl/container/flat_hash_set.h>
#include <fmt/format.h>

#include <boost/asio/io_context.hpp>
#include <boost/asio/ip/tcp.hpp>
#include <cmath>
#include <map>
#include <numeric>
#include <random>
#include <set>

#include "common/media/codec.h"
#include "common/media/h264/costs.h"
#include "contracts/placement/efforts.h"
#include "contracts/placement/homes.h"
#include "contracts/placement/placement.h"
#include "fleet/capacity.h"
#include "fleet/edge_urls.h"
#include "fleet/machine_list.h"
#include "fleet/mixer_size.h"

namespace duelcast {
namespace {

// Below the range from which Linux picks the ports of outgoing connections.
constexpr uint16_t kFirstPort = 7000;
constexpr uint16_t kUsualRtmpPort = 1935;

// What one node or cell is planned to carry. docs/operations.md lists these.
constexpr double kEdgeFill = 0.8;
// Of an event loop's core. The rest is for a dead neighbour's work, and for a slower processor.
constexpr double kLoopFill = 0.6;
// Half of the 3 s in which a lost edge's viewers must be back.
constexpr double kEdgeHandshakeMs = 1500;
constexpr double kNodeKbit = 400'000;
constexpr double kCellBattles = 2500;
// So that a cell's links do not grow with the fleet.
constexpr double kStageCellHomes = 8;
constexpr double kTallyCellHomes = 16;
// The part of a mixer's bitrate that counts each rendition once: it has room to spare up to 60%, and a
// rendition goes to about three nodes.
constexpr double kMixerFill = 0.2;

// As at the peak: the viewers for each rendition with a crowd, over `crowd_viewers`, and what hosts' pictures
// cost to decode, over full ones.
constexpr double kMeanCrowd = 10;
constexpr double kFeedShare = 0.75;

// The cores that decode one host's lone chunks at their full size.
double decoding_cores(const Media& media) {
  const Cut one_host{media, {.seating = {0, kNoHost, kNoHost, kNoHost, kNoHost, kNoHost}}};
  return to_seconds(find_codec(media)->decode_cost(one_host)) / to_seconds(media.segment());
}

// What hosts' streams take beyond lone chunks. Every host sends one, unless ingest transcodes her. A stream
// that passes through ingest also keeps its full size.
double stream_cores(const WantedLoad& load) {
  const double hosts = load.battles * kHostsPerBattle;
  const double senders_on_air = load.senders > hosts ? hosts / load.senders : 1;
  const double stream = h264::kStreamPercent / 100.0;
  return decoding_cores({.codec = load.codec}) *
         (load.passed_senders() * senders_on_air * (stream - kFeedShare) +
          (hosts - load.senders * senders_on_air) * (stream - 1) * kFeedShare);
}

// Of all renditions. A battle's layouts grow with the square root of its audience.
std::array<double, kRungs> shares_by_top_rung(double battles, double viewers, const Settings& settings) {
  std::array<double, kRungs> shares{};
  for_audiences(std::max(battles, 1.0), std::max(viewers, 1.0), [&](double audience, double count) {
    shares[top_rung_for(static_cast<uint64_t>(audience), settings)] += count * std::sqrt(audience);
  });
  const double all = std::reduce(shares.begin(), shares.end());
  for (double& share : shares) share /= all;
  return shares;
}

// Of the event loops, with that many edges.
Needs work_of(WantedLoad load, const Settings& settings, size_t edges) {
  load.mix_cpu_ms = 0;
  return needs_of(load, settings, {edges, 0, 0, 0, 0, /*cell_size=*/1}, 1);
}

size_t enough_for(std::initializer_list<double> needs) { return std::max(1.0, std::ceil(std::max(needs))); }

// The share of a neighbourhood's cores that the loss of one machine leaves, or 1 if there is nothing to fall
// back on. The worst case is the largest machine among the smallest.
double neighbours_left(std::span<const FleetMachine> machines) {
  if (machines.size() < 2) return 1;
  std::vector<double> cores;
  for (const FleetMachine& machine : machines) cores.push_back(machine.cores);
  std::ranges::sort(cores);
  const auto heirs = std::span(cores).first(std::min(cores.size() - 1, Homes::kNeighbours));
  const double left = std::accumulate(heirs.begin(), heirs.end(), 0.0);
  return left / (left + cores.back());
}

std::map<std::string, double> cores_by_zone(std::span<const FleetMachine> machines) {
  std::map<std::string, double> zones;
  for (const FleetMachine& machine : machines) zones[machine.zone] += machine.cores;
  return zones;
}

// The share of the cores that the loss of the largest zone leaves, or 1 if there is nothing to fall back on.
double share_left(std::span<const FleetMachine> machines) {
  double all = 0;
  double largest = 0;
  for (const auto& [zone, cores] : cores_by_zone(machines)) {
    all += cores;
    largest = std::max(largest, cores);
  }
  return largest == all ? 1 : 1 - largest / all;
}

size_t serving_on(const FleetFile& file, const FleetMachine& machine, Role role) {
  return std::ranges::count_if(file.nodes, [&](const NodeEntry& node) {
    return node.address == machine.address && node.member.role == role && !node.member.draining;
  });
}

// By address.
std::map<std::string, size_t> places_on_circle(std::span<const FleetMachine> machines) {
  std::vector<std::pair<std::string, std::string>> names;
  for (const FleetMachine& machine : machines) names.emplace_back(machine.zone, machine.name);
  std::map<std::string, size_t> places;
  for (const size_t machine : circle_of(names)) places.emplace(machines[machine].address, places.size());
  return places;
}

bool placed(const NodeEntry& node) { return node.link_port != 0; }

void add_nodes(FleetFile& file, Role role, size_t count, std::span<const FleetMachine> machines,
               const std::string& region, CellNumber cell = 0) {
  absl::flat_hash_set<std::string> taken(file.removed.members.begin(), file.removed.members.end());
  const auto take = [&](const std::string& name) {
    if (name.starts_with(name_of(role))) taken.insert(name);
  };
  for (const FleetMachine& machine : machines) take(machine.name);
  for (const NodeEntry& node : file.nodes) {
    take(node.member.name);
    take(node.machine);
  }
  for (size_t number = 0; count > 0; ++number) {
    const std::string name = fmt::format("{}{}", name_of(role), number);
    if (taken.contains(name)) continue;
    file.nodes.push_back({{.name = name, .role = role, .cell = cell, .region = region}});
    --count;
  }
}

void grow_role(FleetFile& file, Role role, size_t wanted, std::span<const FleetMachine> machines,
               const std::string& region) {
  const size_t present = std::ranges::count_if(file.nodes, [&](const NodeEntry& node) {
    return node.member.role == role && node.member.region == region && !node.member.draining;
  });
  if (present < wanted) add_nodes(file, role, wanted - present, machines, region);
}

void grow_cells(FleetFile& file, Role role, size_t wanted, size_t size, LogNumber logs,
                std::span<const FleetMachine> machines, const std::string& region) {
  const std::set<CellNumber> here = file.cells_in(region);
  const auto serves = [&](const Cell& cell) {
    return cell.role == role && here.contains(cell.number) && !cell.draining;
  };
  for (size_t present = std::ranges::count_if(file.cells, serves); present < wanted; ++present) {
    CellNumber number = file.removed.highest;
    for (const Cell& cell : file.cells) number = std::max(number, cell.number);
    if (++number == 0) throw Refusal(Code::malformed, "no cell number above 65535 can be given out");
    file.cells.push_back({number, role, logs});
    add_nodes(file, role, size, machines, region, number);
  }
}

void give_ports(FleetFile& file, NodeEntry& node, const std::function<bool(uint16_t)>& is_free) {
  uint16_t next = kUsualRtmpPort;
  const auto take = [&] {
    for (; next < UINT16_MAX; ++next) {
      if (is_free(next)) return next++;
    }
    throw std::runtime_error(fmt::format("no port is free on {}", node.address));
  };
  if (node.member.role == Role::ingest) {
    for (uint16_t* port : {&node.rtmp_port, &node.rtmps_port, &node.srt_port}) *port = take();
    node.call_port = take();
    // Plain RTMP would show hosts' tokens to a network that the fleet does not trust.
    if (file.client_tls && !is_loopback(node.address)) node.rtmp_port = 0;
  }
  next = std::max(next, kFirstPort);
  if (node.member.role == Role::edge) {
    node.client_port = take();
    node.member.url = url_for(node, shared_url(file, node.member.region), file.client_tls.has_value());
  }
  node.link_port = take();
  node.admin_port = take();
}

void check_minority(const FleetFile& file, const Member& member) {
  if (member.cell == 0 || member.zone.empty()) return;
  size_t size = 0;
  size_t beside = 0;
  for (const NodeEntry& node : file.nodes) {
    if (node.member.cell != member.cell) continue;
    ++size;
    if (node.member.zone == member.zone) ++beside;
  }
  if (2 * beside < size) return;
  throw Refusal(
      Code::malformed,
      fmt::format("cell {} would have its majority in zone {}: it needs 3 or 5 members, and machines "
                  "for them in three or more zones",
                  member.cell, member.zone));
}

}  // namespace

double mixing_cores(const Media& media, double battles, double viewers, double renditions, double bits_per_s,
                    const Settings& settings) {
  const Codec& codec = *find_codec(media);
  Size size = 0;
  while (size + 1U < kRungs && media.rung_bits_per_s[size] < bits_per_s) ++size;
  const auto mixing = [&](Size rung, Effort effort) {
    return to_seconds(codec.mix_cost(media, {kGridFocus, std::min(size, rung)})) * codec.percent_at(effort) /
           100;
  };
  const Effort usual = usual_effort(media, settings);
  const double decoding = battles * kHostsPerBattle * decoding_cores(media) * to_seconds(media.segment());
  if (!follows_audience(media))
    return (decoding + renditions * mixing(size, usual)) / to_seconds(media.segment());

  const double crowds = std::min(renditions, viewers / (kMeanCrowd * settings.crowd_viewers));
  double seconds = decoding * kFeedShare + crowds * (mixing(size, Effort::high) - mixing(size, usual));
  const auto shares = shares_by_top_rung(battles, viewers, settings);
  for (Size rung = 0; rung < kRungs; ++rung) seconds += renditions * shares[rung] * mixing(rung, usual);
  return seconds / to_seconds(media.segment());
}

double mixing_threads(const WantedLoad& load, const Settings& settings) {
  const double cores = load.codec == CodecKind::synthetic
                           ? renditions_of(load) * load.mix_cpu_ms / 1000
                           : mixing_cores({.codec = load.codec}, load.battles, load.viewers,
                                          renditions_of(load), load.viewer_kbit * 1000, settings) +
                                 stream_cores(load);
  return cores / delivery::kSpareShare;
}

size_t threads_of_a_mixer(const WantedLoad& load, const Settings& settings, size_t machines) {
  if (settings.mixer_threads != kShareOfCores) return settings.mixer_threads;
  if (machines == 0 || load.codec != CodecKind::h264) return 1;
  return std::min<size_t>(enough_for({mixing_threads(load, settings) / static_cast<double>(machines)}),
                          kMostMixerThreads);
}

FleetShape shape_for(const WantedLoad& load, const Settings& settings, std::span<const FleetMachine> machines,
                     FleetShape shape, std::optional<size_t> edges) {
  const double fill = std::min(kEdgeFill, neighbours_left(machines));
  const double renditions = renditions_of(load);
  const double feeds_kbit = load.battles * kHostsPerBattle * load.feed_kbit;
  const double left = share_left(machines);
  const double full_edges = std::max(load.viewers / settings.edge_viewers,
                                     load.viewers * load.viewer_kbit / (1000.0 * settings.edge_mbit_per_s));
  // A zone may get one edge more than its share.
  const double over_zones = left < 1 ? (full_edges + 1) / left : 0;
  const double least_left = std::min(left, neighbours_left(machines));
  const double over_handshakes =
      load.viewers * load.handshake_ms * (1 - least_left) / (kEdgeHandshakeMs * least_left);
  const auto loops = [&](Role role) { return work_of(load, settings, shape.edges).cores[role] / kLoopFill; };
  // More edges fetch more renditions, so the count is worked out again.
  for (int round = 0; round < 3; ++round)
    shape.edges =
        edges.value_or(1 + enough_for({full_edges / fill, over_zones, over_handshakes, loops(Role::edge)}));
  const auto homes = static_cast<double>(std::min(shape.edges, machines.size()));
  shape.relays = enough_for({2, homes});
  shape.mixers =
      1 + enough_for({homes - 1, loops(Role::mixer),
                      renditions * load.viewer_kbit / (kMixerFill * 1000 * settings.mixer_mbit_per_s),
                      feeds_kbit / kNodeKbit,
                      mixing_threads(load, settings) * std::max(1.0, delivery::kSpareShare / left) /
                          static_cast<double>(threads_of_a_mixer(load, settings, machines.size()))});
  // Each home has a member to lead its battles, but for a few that would not fill a cell.
  shape.stage_cells =
      enough_for({load.battles / kCellBattles, loops(Role::stage), feeds_kbit / kNodeKbit,
                  homes / kStageCellHomes, std::floor(homes / static_cast<double>(shape.cell_size))});
  shape.tally_cells = enough_for({loops(Role::tally), homes / kTallyCellHomes});
  const double ingests =
      std::max(load.senders / settings.ingest_senders, load.callers / static_cast<double>(load.node_callers));
  shape.ingests = ingests > 0 ? 1 + enough_for({ingests / left}) : 0;
  return shape;
}

void grow(FleetFile& file, const FleetShape& shape, std::span<const FleetMachine> machines,
          const std::string& region) {
  grow_role(file, Role::edge, shape.edges, machines, region);
  grow_role(file, Role::relay, shape.relays, machines, region);
  grow_role(file, Role::mixer, shape.mixers, machines, region);
  grow_cells(file, Role::stage, shape.stage_cells, shape.cell_size, shape.shards, machines, region);
  grow_cells(file, Role::tally, shape.tally_cells, shape.cell_size, shape.lanes, machines, region);
  grow_role(file, Role::ingest, shape.ingests, machines, region);
}

void place_on_machines(FleetFile& file, const std::vector<FleetMachine>& machines) {
  struct Use {
    double nodes = 0;
    std::map<Role, double> serving;
    std::set<CellNumber> cells;
    std::set<uint16_t> ports;
  };
  std::map<std::string, Use> by_address;
  // The nodes that a zone has of a cell, or else of a role.
  std::map<std::tuple<std::string, Role, CellNumber>, double> in_zone;
  const std::map<std::string, double> zone_cores = cores_by_zone(machines);
  const std::map<std::string, size_t> circle = places_on_circle(machines);
  const auto note = [&](const NodeEntry& node) {
    const Member& member = node.member;
    if (member.cell != 0 || !member.draining) ++in_zone[{member.zone, member.role, member.cell}];
    Use& use = by_address[node.address];
    ++use.nodes;
    if (!node.member.draining) ++use.serving[node.member.role];
    if (node.member.cell != 0) use.cells.insert(node.member.cell);
    for (const uint16_t port : node.ports()) use.ports.insert(port);
  };
  for (const NodeEntry& node : file.nodes) {
    if (placed(node) && !machines.empty() && node.member.region == machines.front().region) note(node);
  }
  for (NodeEntry& node : file.nodes) {
    if (placed(node)) continue;
    const auto is_barred = [&](const FleetMachine& machine) {
      return node.member.cell != 0 &&
             (!machine.lasting || by_address[machine.address].cells.contains(node.member.cell));
    };
    const auto best = std::ranges::min_element(machines, {}, [&](const FleetMachine& machine) {
      Use& use = by_address[machine.address];
      const Role role = node.member.role;
      const double edges = use.serving[Role::edge];
      const bool completes_a_home = (role == Role::relay || role == Role::mixer) && use.serving[role] == 0;
      // A stage cell's members are neighbours, so that few other machines have links to it.
      const bool leads_a_home = role == Role::stage && edges > 0 && use.serving[role] == 0;
      const double alike = in_zone[{machine.zone, role, node.member.cell}];
      return std::tuple(is_barred(machine), completes_a_home ? -edges : 0,
                        node.member.cell == 0 ? (alike + 0.5) / zone_cores.at(machine.zone) : alike,
                        leads_a_home ? circle.at(machine.address) : SIZE_MAX,
                        node.member.cell == 0 ? (use.serving[role] + 0.5) / machine.cores : 0,
                        (use.nodes + 0.5) / machine.cores);
    });
    if (best == machines.end()) throw Refusal(Code::malformed, "the fleet has no machines");
    if (is_barred(*best)) {
      throw Refusal(Code::malformed,
                    fmt::format("too few {}machines: each member of cell {} needs one of its "
                                "own, so name more or give a smaller --cell-size",
                                file.join ? "lasting " : "", node.member.cell));
    }
    node.machine = best->name;
    node.address = best->address;
    node.member.zone = best->zone;
    give_ports(file, node, [&](uint16_t port) { return !by_address[node.address].ports.contains(port); });
    note(node);
    check_minority(file, node.member);
  }
}

void add_missing_relays(FleetFile& file, const std::vector<FleetMachine>& machines) {
  for (const FleetMachine& machine : machines) {
    if (serving_on(file, machine, Role::edge) < 2 || serving_on(file, machine, Role::relay) > 0) continue;
    add_nodes(file, Role::relay, 1, machines, machine.region);
    place_on_machines(file, {machine});
  }
}

void place_on_loopback(FleetFile& file, std::optional<uint32_t> block) {
  using boost::asio::ip::tcp;
  boost::asio::io_context io;
  std::random_device random;
  // From 127.1.0.0 to 127.250.255.0, which leaves room above for the largest fleet.
  uint32_t next = block.value_or(0x7f01'0000 + (random() % (250 * 256) << 8U));
  for (NodeEntry& node : file.nodes) {
    if (placed(node)) continue;
    next += next % 256 == 254 ? 3 : 1;
    const boost::asio::ip::address_v4 address(next);
    node.address = address.to_string();
    give_ports(file, node, [&](uint16_t port) {
      boost::system::error_code error;
      return !tcp::acceptor(io, tcp::v4()).bind({address, port}, error);
    });
  }
}

void deal_to_zones(FleetFile& file, size_t zones) {
  std::map<Role, size_t> dealt;
  for (NodeEntry& node : file.nodes)
    node.member.zone = fmt::format("zone{}", dealt[node.member.role]++ % zones);
}

}  // namespace duelcast
