#include "app/packet_loss.h"

#include <fmt/format.h>

#include "runtime/net/link_connection.h"

namespace duelcast {
namespace {

constexpr Duration kLossPeriod = 5s;
constexpr double kSickShare = 0.02;
// Fewer could be chance.
constexpr uint64_t kLeastResent = 5;

}  // namespace

PacketLoss::PacketLoss(Node& node) : Part(node) {
  node.metrics().gauge("link_loss_share",
                       "The share of the links' packets that were sent again in the last 10 s",
                       [this] { return lasting_share(); });
  timer_.set_in(kLossPeriod);
}

void PacketLoss::sample() {
  timer_.set_in(kLossPeriod);
  const auto [sent, resent] = net::LinkConnection::take_packets();
  const double share =
      resent < kLeastResent ? 0 : static_cast<double>(resent) / static_cast<double>(std::max(sent, resent));
  share_before_ = std::exchange(share_, share);
}

std::string PacketLoss::fault() const {
  return lasting_share() < kSickShare
             ? ""
             : fmt::format("its links lose {:.0f}% of their packets", 100 * lasting_share());
}

}  // namespace duelcast
