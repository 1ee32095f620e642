#include "fleet/zone_loss.h"

#include <fmt/format.h>
#include <spdlog/spdlog.h>

#include <algorithm>
#include <set>

#include "contracts/placement/homes.h"

namespace duelcast {
namespace {

// Each after its region.
std::set<std::pair<std::string, std::string>> zones_of(const Fleet& fleet) {
  std::set<std::pair<std::string, std::string>> zones;
  for (const auto& [id, member] : fleet.members()) {
    if (!member.zone.empty()) zones.emplace(member.region, member.zone);
  }
  return zones;
}

std::span<const NodeId> nodes_in(const Fleet& fleet, const std::string& region, Role role) {
  return fleet.homes().regions()[fleet.homes().find_region(region).value()].with_role(role);
}

size_t serving_outside(const Fleet& fleet, std::span<const NodeId> nodes, const std::string& zone) {
  return std::ranges::count_if(
      nodes, [&](NodeId id) { return !fleet.find(id)->draining && fleet.find(id)->zone != zone; });
}

}  // namespace

std::vector<std::string> zone_weaknesses(const Fleet& fleet) {
  std::vector<std::string> weaknesses;
  for (const auto& [region, zone] : zones_of(fleet)) {
    std::vector<std::string> losses;
    for (const auto& [number, cell] : fleet.cells()) {
      const size_t inside =
          std::ranges::count(cell.members, zone, [&](NodeId id) { return fleet.find(id)->zone; });
      if (2 * inside > cell.members.size() && fleet.find(cell.members.front())->region == region)
        losses.push_back(fmt::format("cell {} has its majority there", number));
    }
    for (const Role role : {Role::edge, Role::relay, Role::mixer, Role::ingest}) {
      const std::span<const NodeId> nodes = nodes_in(fleet, region, role);
      if (!nodes.empty() && serving_outside(fleet, nodes, zone) == 0)
        losses.push_back(fmt::format("no {} serves outside it", name_of(role)));
    }
    if (losses.empty()) continue;
    weaknesses.push_back(fmt::format("{} would not survive the loss of zone {}: {}",
                                     region.empty() ? "the fleet" : "region " + region, zone,
                                     fmt::join(losses, ", ")));
  }
  return weaknesses;
}

void warn_of_weak_zones(const Fleet& fleet, const std::string& file) {
  for (const std::string& weakness : zone_weaknesses(fleet)) spdlog::warn("{}: {}", file, weakness);
}

size_t edges_after_zone_loss(const Fleet& fleet, const std::string& region) {
  const std::span<const NodeId> edges = nodes_in(fleet, region, Role::edge);
  size_t fewest = edges.size();
  for (const auto& [its_region, zone] : zones_of(fleet))
    fewest = std::min(fewest, serving_outside(fleet, edges, zone));
  return fewest;
}

}  // namespace duelcast
