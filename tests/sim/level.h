// What a fleet costs the network. After any trouble it must return to what it was.
#pragma once

#include "sim/machines.h"

namespace duelcast::test {

// Means over some time, for the whole fleet.
struct Level {
  // Runs the world that long.
  static Level measure(Machines& machines, Duration span);

  // One line for each figure that is over 1.3 times what it was.
  std::string risen_from(const Level& before) const;

  PacketCounts packets_per_s;
  double busiest_machine_packets_per_s = 0;
  double open_links = 0;
};

}  // namespace duelcast::test
