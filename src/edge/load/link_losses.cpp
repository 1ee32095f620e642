#include "edge/load/link_losses.h"

#include <ranges>

namespace duelcast {
namespace {

// TCP hides smaller losses from the viewers.
constexpr double kHeavyShare = 0.12;
// Of a machine's packets, so much still counts at the next look.
constexpr double kKeptShare = 0.5;
// A machine that has been sent fewer has no vote. One packet in each second comes to 2.
constexpr double kFewestPackets = 1.4;
constexpr int kLooksToJudge = 3;
// A link that is reset sends nothing until a handshake has got through.
constexpr Duration kVerdictKept = 4s;

}  // namespace

bool LinkLosses::count_packets() {
  for (Packets& packets : std::views::values(machines_))
    packets = {packets.sent * kKeptShare, packets.lost * kKeptShare};
  const Homes& homes = node_.fleet().homes();
  bool lost_any = false;
  for (const LinkPackets& link : node_.world().link_packets()) {
    const LinkPackets before = std::exchange(counted_[link.peer], link);
    if (node_.fleet().find(link.peer) == nullptr ||
        homes.machine_of(link.peer) == homes.machine_of(node_.id()))
      continue;
    // A resend that proves needless is taken back.
    const double lost = static_cast<double>(link.lost) - static_cast<double>(before.lost);
    Packets& packets = machines_[homes.machine_of(link.peer)];
    packets.sent += static_cast<double>(link.sent - before.sent);
    packets.lost = std::max(packets.lost + lost, 0.0);
    lost_any |= lost > 0;
  }
  return lost_any;
}

void LinkLosses::look() {
  const bool lost_any = count_packets();
  size_t voting = 0;
  size_t lossy = 0;
  for (const auto& [sent, lost] : std::views::values(machines_)) {
    if (sent < kFewestPackets) continue;
    ++voting;
    lossy += lost > kHeavyShare * sent ? 1 : 0;
  }
  // In an outage nothing gets through, and that says nothing of the time after it.
  const bool cut_off = node_.hearing().deaf_for(node_.now()) >= 1s;
  const bool widespread = lossy > 1 || (lossy == 1 && voting <= 2);
  lossy_looks_ = lost_any && widespread && !cut_off ? lossy_looks_ + 1 : 0;
  if (heavy() ? lossy_looks_ > 0 && 2 * lossy >= voting
              : lossy_looks_ >= kLooksToJudge && lossy > 1 && 2 * lossy > voting)
    heavy_until_ = node_.now() + kVerdictKept;
}

}  // namespace duelcast
