#include "fleet/zone_loss.h"

#include <fmt/format.h>
#include <spdlog/spdlog.h>

#include <algorithm>
#include <set>

namespace duelcast {
namespace {

std::set<std::string> zones_of(const Fleet& fleet) {
  std::set<std::string> zones;
  for (const auto& [id, member] : fleet.members()) zones.insert(member.zone);
  zones.erase("");
  return zones;
}

size_t serving_outside(const Fleet& fleet, Role role, const std::string& zone) {
  return std::ranges::count_if(fleet.with_role(role), [&](NodeId id) {
    return !fleet.find(id)->draining && fleet.find(id)->zone != zone;
  });
}

}  // namespace

std::vector<std::string> zone_weaknesses(const Fleet& fleet) {
  std::vector<std::string> weaknesses;
  for (const std::string& zone : zones_of(fleet)) {
    std::vector<std::string> losses;
    for (const auto& [number, cell] : fleet.cells()) {
      const size_t inside =
          std::ranges::count(cell.members, zone, [&](NodeId id) { return fleet.find(id)->zone; });
      if (2 * inside > cell.members.size())
        losses.push_back(fmt::format("cell {} has its majority there", number));
    }
    for (const Role role : {Role::edge, Role::relay, Role::mixer, Role::ingest}) {
      if (!fleet.with_role(role).empty() && serving_outside(fleet, role, zone) == 0)
        losses.push_back(fmt::format("no {} serves outside it", name_of(role)));
    }
    if (losses.empty()) continue;
    weaknesses.push_back(
        fmt::format("the fleet would not survive the loss of zone {}: {}", zone, fmt::join(losses, ", ")));
  }
  return weaknesses;
}

void warn_of_weak_zones(const Fleet& fleet, const std::string& file) {
  for (const std::string& weakness : zone_weaknesses(fleet)) spdlog::warn("{}: {}", file, weakness);
}

size_t edges_after_zone_loss(const Fleet& fleet) {
  size_t fewest = fleet.with_role(Role::edge).size();
  for (const std::string& zone : zones_of(fleet))
    fewest = std::min(fewest, serving_outside(fleet, Role::edge, zone));
  return fewest;
}

}  // namespace duelcast
