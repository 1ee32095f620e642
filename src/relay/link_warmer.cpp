#include "relay/link_warmer.h"

#include "contracts/placement/homes.h"
#include "runtime/node/link_use.h"

namespace duelcast {
namespace {

// The last step leaves TCP ready for 80 Mbit/s at a round trip of 200 ms.
constexpr size_t kFirstStep = 32 << 10;
constexpr size_t kLastStep = 2 << 20;
// A relay is ready after this, whatever has become of its twins.
constexpr Duration kLongestStart = 6s;

// With no bytes, it only keeps the link open.
struct AskFiller {
  static constexpr uint16_t kType = 450 | kNotice;
  uint64_t bytes = 0;
};
struct Filler {
  static constexpr uint16_t kType = 451 | kReply;
  Bytes bytes;
};

}  // namespace

LinkWarmer::LinkWarmer(Node& node, std::function<bool(NodeId)> serves) : Part(node) {
  node.on<AskFiller>([this, serves = std::move(serves)](NodeId from, AskFiller ask) {
    const size_t bytes = serves(from) ? 0 : std::min<uint64_t>(ask.bytes, kLastStep);
    node_.send(from, Filler{Bytes(std::string(bytes, '\0'))});
  });
  node.on<Filler>([this](NodeId from, const Filler& filler) {
    const auto twin = twins_.find(from);
    if (twin == twins_.end()) return;
    twin->second = {.carried = std::max(twin->second.carried, filler.bytes.size())};
    if (!filler.bytes.empty() && twin->second.carried < kLastStep) ask(from, twin->second);
  });
  LinkWarmer::on_fleet_change();
}

void LinkWarmer::on_fleet_change() {
  const Homes& homes = node_.fleet().homes();
  auto known = std::exchange(twins_, {});
  for (RegionNumber region = 0; region < homes.regions().size(); ++region) {
    if (region == homes.region_of(node_.id()) || homes.regions()[region].with_role(Role::stage).empty())
      continue;
    for (const MachineNumber machine : homes.twins(homes.machine_of(node_.id()), region)) {
      for (const NodeId relay : homes.machines()[machine].with_role(Role::relay))
        twins_[relay] = known[relay];
    }
  }
  if (!twins_.empty()) renew_.set_soon();
}

void LinkWarmer::on_peer_health(NodeId peer) {
  if (const auto twin = twins_.find(peer); twin != twins_.end()) ask(peer, twin->second);
}

void LinkWarmer::on_peer_reset(NodeId peer) {
  if (const auto twin = twins_.find(peer); twin != twins_.end()) twin->second = {};
}

// Twins that start together with it may not be listening yet, so it waits for unhealthy ones too.
std::string LinkWarmer::waiting_for() const {
  const auto cold = [](const auto& twin) { return twin.second.carried < kLastStep; };
  return node_.now() < began_ + kLongestStart && std::ranges::any_of(twins_, cold)
             ? "its links to other regions"
             : "";
}

// An unhealthy link is dialled anyway.
void LinkWarmer::ask(NodeId id, Twin& twin) {
  if (!node_.healthy(id) || std::exchange(twin.asked, true)) return;
  node_.send(id, AskFiller{twin.carried < kLastStep ? std::max(kFirstStep, 2 * twin.carried) : 0});
}

void LinkWarmer::renew() {
  for (auto& [id, twin] : twins_) ask(id, twin);
  if (!twins_.empty()) renew_.set_in(LinkUse::kRenew);
}

}  // namespace duelcast
