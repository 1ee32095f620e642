#include "relay/link_warmer.h"

#include "contracts/placement/homes.h"
#include "runtime/node/link_use.h"

namespace duelcast {
namespace {

// So many pieces are under way, and each that arrives asks for one of twice its size. A single one would
// leave the link idle for half of the time. The last ones leave TCP ready for 80 Mbit/s at a round trip of
// 200 ms.
constexpr size_t kPieces = 4;
constexpr size_t kFirstPiece = 8 << 10;
constexpr size_t kLastPiece = 512 << 10;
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

LinkWarmer::LinkWarmer(Node& node) : Part(node) {
  node.on<AskFiller>([this](NodeId from, AskFiller ask) {
    node_.send(from, Filler{Bytes(std::string(std::min<uint64_t>(ask.bytes, kLastPiece), '\0'))});
  });
  node.on<Filler>([this](NodeId from, const Filler& filler) {
    const auto twin = twins_.find(from);
    if (twin == twins_.end() || twin->second.awaited == 0) return;
    const size_t size = filler.bytes.size();
    if (size > 0 && size < kLastPiece) return node_.send(from, AskFiller{2 * size});
    twin->second.warm = --twin->second.awaited == 0;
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
  const auto cold = [](const auto& twin) { return !twin.second.warm; };
  return node_.now() < began_ + kLongestStart && std::ranges::any_of(twins_, cold)
             ? "its links to other regions"
             : "";
}

// An unhealthy link is dialled anyway.
void LinkWarmer::ask(NodeId id, Twin& twin) {
  if (!node_.healthy(id) || twin.awaited > 0) return;
  twin.awaited = twin.warm ? 1 : kPieces;
  for (size_t i = 0; i < twin.awaited; ++i) node_.send(id, AskFiller{twin.warm ? 0 : kFirstPiece});
}

void LinkWarmer::renew() {
  for (auto& [id, twin] : twins_) ask(id, twin);
  if (!twins_.empty()) renew_.set_in(LinkUse::kRenew);
}

}  // namespace duelcast
