#include "load/ocean.h"

#include <fmt/format.h>
#include <netinet/ip.h>
#include <pthread.h>

#include "client/net/network.h"
#include "load/interfaces.h"
#include "load/private_network.h"

namespace duelcast::load {
namespace {

constexpr int kPacketBytes = 1500;
constexpr size_t kOffloadHeaderBytes = 10;

std::string text_of(uint32_t block, int bits) {
  return fmt::format("{}/{}", boost::asio::ip::address_v4(block).to_string(), bits);
}

Region region_at(uint32_t address) {
  return address >= phone_block_of(0) ? (address - phone_block_of(0)) >> 24U : (address - block_of(0)) >> 16U;
}

// A phone's own link is the nearer to it, either way. Its rules have preference 10.
std::string routes_between(Region regions) {
  std::string script = fmt::format(
      "route add default dev {0} table 999\nrule add pref 15 iif {0} lookup local\n", Ocean::kDevice);
  for (Region here = 0; here < regions; ++here) {
    for (Region there = 0; there < regions; ++there) {
      if (here == there) continue;
      script += fmt::format(
          "rule add pref 5 iif lo from {0} to {1} lookup 999\n"
          "rule add pref 5 iif lo from {0} to {2} lookup 999\n"
          "rule add pref 20 from {2} to {0} lookup 999\n",
          text_of(block_of(here), 16), text_of(block_of(there), 16), text_of(phone_block_of(there), 8));
    }
  }
  return script;
}

Descriptor open_device(Region regions, bool takes_bursts) {
  PrivateNetwork::require();
  Descriptor device = open_tun(Ocean::kDevice, kPacketBytes, takes_bursts);
  write_setting("/proc/sys/net/ipv4/ip_forward", "1");
  // A packet that has been matched to its socket is not forwarded.
  write_setting("/proc/sys/net/ipv4/ip_early_demux", "0");
  run_ip(routes_between(regions));
  return device;
}

}  // namespace

Ocean::Ocean(const Scenario& scenario)
    : regions_(scenario.regions),
      takes_bursts_(regions_.loss_share == 0),
      random_(scenario.seed),
      line_(open_device(regions_.count, takes_bursts_)) {
  line_.passes = [this](std::string_view packet) {
    return passes(packet.substr(takes_bursts_ ? kOffloadHeaderBytes : 0));
  };
}

void Ocean::start() {
  carrier_ = std::jthread([this](const std::stop_token& stop) {
    // Each packet wakes a node, which would take this thread's core. Only root is granted this.
    const sched_param lowest{1};
    pthread_setschedparam(pthread_self(), SCHED_FIFO, &lowest);
    while (!stop.stop_requested()) line_.carry(regions_.round_trip / 2);
  });
}

void Ocean::isolate(const std::vector<Region>& regions) {
  uint32_t bits = 0;
  for (const Region region : regions) bits |= 1U << region;
  isolated_ = bits;
}

bool Ocean::passes(std::string_view packet) {
  iphdr header{};
  packet.copy(reinterpret_cast<char*>(&header), sizeof header);
  if (header.version != 4 || header.protocol != IPPROTO_TCP) return false;
  const uint32_t ends = 1U << region_at(ntohl(header.saddr)) | 1U << region_at(ntohl(header.daddr));
  return (isolated_ & ends) == 0 && !random_.chance(regions_.loss_share);
}

}  // namespace duelcast::load
