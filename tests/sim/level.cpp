#include "sim/level.h"

#include <fmt/format.h>

namespace duelcast::test {
namespace {

constexpr double kMostRise = 1.3;
constexpr int kLooks = 20;

}  // namespace

Level Level::measure(Machines& machines, Duration span) {
  const SimNetwork& network = machines.sim().network();
  const std::deque<SimNetwork::Machine> before = network.machines();
  const PacketCounts sum_before = network.packets();
  Level level;
  for (int look = 0; look < kLooks; ++look) {
    machines.sim().run_for(span / kLooks);
    level.open_links += static_cast<double>(machines.sim().open_links()) / kLooks;
  }
  level.packets_per_s = network.packets() - sum_before;
  for (uint64_t& packets : level.packets_per_s.by_traffic) packets = packets * 1s / span;
  level.packets_per_s.dropped = level.packets_per_s.dropped * 1s / span;
  for (size_t i = 0; i < before.size(); ++i) {
    const auto packets =
        static_cast<double>(network.machines()[i].packets.total() - before[i].packets.total());
    level.busiest_machine_packets_per_s =
        std::max(level.busiest_machine_packets_per_s, packets / to_seconds(span));
  }
  return level;
}

std::string Level::risen_from(const Level& before) const {
  std::string lines;
  if (static_cast<double>(packets_per_s.total()) >
      kMostRise * static_cast<double>(before.packets_per_s.total())) {
    lines += fmt::format("packets stay up: a second has {}, and had {}\n", describe(packets_per_s),
                         describe(before.packets_per_s));
  }
  if (open_links > kMostRise * before.open_links) {
    lines += fmt::format("open links stay up: {:.0f}, from {:.0f}\n", open_links, before.open_links);
  }
  return lines;
}

}  // namespace duelcast::test
