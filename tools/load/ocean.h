// The way between the regions of a local run. An address shows its region, and what one region sends to
// another passes through a tun device.
#pragma once

#include <atomic>
#include <thread>

#include "load/delay_line.h"
#include "load/random.h"
#include "load/scenario.h"

namespace duelcast::load {

// A region has a /16 on loopback, with its nodes at the start and its clients at the end.
constexpr uint32_t block_of(Region region) { return 0x7f01'0000U + (uint32_t{region} << 16U); }
constexpr uint32_t client_address(Region region, uint64_t draw) {
  return block_of(region) + 0xff01 + draw % 250;
}
// Its phones have a /8 of the reserved range.
constexpr uint32_t phone_block_of(Region region) { return 0xf000'0000U + (uint32_t{region} << 24U); }

class Ocean {
 public:
  static constexpr const char* kDevice = "duelcast-ocean";

  // Only inside a PrivateNetwork, and once. Throws if the system refuses.
  explicit Ocean(const Scenario& scenario);

  // It has a thread from the one until the other. Packets wait while it has none.
  void start();
  void stop() { carrier_ = {}; }
  // In place of the earlier ones. What is on its way still arrives.
  void isolate(const std::vector<Region>& regions);

  uint64_t late_packets() const { return line_.late(); }

 private:
  void carry();
  bool passes(std::string_view packet);

  Scenario::Regions regions_;
  // A burst of packets is carried as one, unless each must be lost by itself.
  bool takes_bursts_;
  Random random_;
  // A bit for each region.
  std::atomic<uint32_t> isolated_ = 0;
  DelayLine line_;
  std::jthread carrier_;
};

}  // namespace duelcast::load
