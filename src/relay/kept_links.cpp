#include "relay/kept_links.h"

#include <ranges>

#include "contracts/messages/news.h"
#include "contracts/placement/homes.h"
#include "contracts/placement/ways.h"
#include "runtime/node/link_use.h"

namespace duelcast {
namespace {

// The hub in use, and the one that takes over from it.
constexpr size_t kReadyHubs = 2;

}  // namespace

KeptLinks::KeptLinks(Node& node, Leaders& leaders) : Part(node), leaders_(leaders) {
  KeptLinks::on_fleet_change();
}

void KeptLinks::on_fleet_change() {
  const Fleet& fleet = node_.fleet();
  const Homes& homes = fleet.homes();
  const MachineNumber machine = homes.machine_of(node_.id());
  const RegionNumber own = homes.region_of(node_.id());

  // Deep in a tree it would hear only relays, and take the loss of those for a fault of its own network.
  std::vector<CellNumber> cells = homes.cells_near(machine, Role::stage);
  const bool deep = homes.regions()[own].with_role(Role::relay).size() > Homes::kNeighbours + 1;
  cells.resize(std::min<size_t>(cells.size(), deep ? 1 : 0));
  for (const auto& [number, cell] : fleet.cells()) {
    if (cell.role != Role::tally || !homes.is_abroad(node_.id(), number)) continue;
    const std::vector<NodeId> ways = tally::ways_to(fleet, node_.id(), number, tally::Start::merged);
    if (std::ranges::count(ways | std::views::take(kReadyHubs), tally::kLeader) > 0) cells.push_back(number);
  }
  leaders_.keep(std::move(cells));

  twins_.clear();
  for (RegionNumber region = 0; region < homes.regions().size(); ++region) {
    if (region == own || homes.regions()[region].with_role(Role::stage).empty()) continue;
    for (const MachineNumber twin : homes.twins(machine, region))
      std::ranges::copy(homes.machines()[twin].with_role(Role::relay), std::back_inserter(twins_));
  }
  if (!twins_.empty()) renew_.set_soon();
}

// An unhealthy link is dialled anyway.
void KeptLinks::renew() {
  for (const NodeId twin : twins_) {
    if (node_.healthy(twin)) node_.send(twin, news::Requests{});
  }
  if (!twins_.empty()) renew_.set_in(LinkUse::kRenew);
}

}  // namespace duelcast
