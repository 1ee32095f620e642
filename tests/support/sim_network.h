// What befalls a simulated packet between two machines, or between a machine and a client: blackouts, lags,
// links that fill and the way between regions. It counts them all. The time on a region's own wires is not
// its business.
#pragma once

#include <absl/container/flat_hash_map.h>

#include <deque>
#include <numeric>
#include <optional>
#include <set>

#include "contracts/placement/fleet.h"
#include "support/sim_cores.h"

namespace duelcast::test {

class Sim;

// `dials` and `client_dials` are the packets that set connections up.
enum class Traffic : uint8_t { messages, pings, dials, closes, client_messages, client_dials, client_closes };
inline constexpr std::array kTrafficNames = {"messages",        "pings",        "dials",        "closes",
                                             "client messages", "client dials", "client closes"};

// Those that were offered to a machine's link, both ways together. Acknowledgements are left out.
struct PacketCounts {
  std::array<uint64_t, kTrafficNames.size()> by_traffic{};
  // Of those.
  uint64_t dropped = 0;

  uint64_t operator[](Traffic traffic) const { return by_traffic[static_cast<size_t>(traffic)]; }
  uint64_t between_nodes() const {
    return std::reduce(by_traffic.begin(),
                       by_traffic.begin() + static_cast<size_t>(Traffic::client_messages));
  }
  uint64_t total() const { return std::reduce(by_traffic.begin(), by_traffic.end()); }
  PacketCounts operator-(const PacketCounts& earlier) const;
};

std::string describe(const PacketCounts& counts);

// What a machine's link can carry, both ways together.
struct LinkBudget {
  // 0 is no limit.
  double packets_per_s = 0;
  // A packet that would wait longer is dropped. With 0, a policer drops what is over a burst of 0.1 s.
  Duration queue = 1s;
  // 0 is no limit.
  double bytes_per_s = 0;

  bool limited() const { return packets_per_s > 0 || bytes_per_s > 0; }
};

class SimNetwork {
 public:
  struct Machine {
    std::string name;
    PacketCounts packets;
    // Offered to its link, with the packets' headers.
    uint64_t bytes = 0;
    // In place of the network's.
    std::optional<LinkBudget> budget;
    // A blackout of its link alone.
    bool dark = false;
    // The share of the packets that are lost between it and machines that lose none.
    double loss = 0;
    // When its link will have caught up.
    Time free_at;
    size_t region = 0;
    // If it is set, each packet to or from another machine waits for a core. Clients' packets do not.
    SimCores::User kernel{};
  };

  explicit SimNetwork(Sim& sim) : sim_(sim) {}

  // How much longer than usual the packets take, or nothing if they are lost. Null stands for a client.
  std::optional<Duration> carry(Machine* from, Machine* to, Traffic traffic, size_t packets = 1,
                                size_t payload = 0);

  // What the way from one region to another adds.
  Duration crossing(size_t from, size_t to) const { return from == to ? 0us : between_regions / 2; }
  bool parted(size_t from, size_t to) const {
    return from != to && (isolated_regions.contains(from) || isolated_regions.contains(to));
  }

  Machine* machine_of(NodeId node);
  // Those whose nodes have run or been dialled.
  const std::deque<Machine>& machines() const { return machines_; }
  // Summed over the machines.
  PacketCounts packets() const;
  Sim& sim() const { return sim_; }

  bool blackout = false;
  // Each way between machines, and between a machine and its clients.
  Duration lag{};
  Duration client_lag{};
  // The round trip between any two regions, and the share of the packets that are lost there.
  Duration between_regions{};
  double lost_between_regions = 0;
  std::set<size_t> isolated_regions;
  LinkBudget budget;
  // TCP's back-off goes no further: see runtime/net/resends.h.
  Duration longest_resend = 1s;

 private:
  std::optional<Duration> pass_link(Machine& machine, size_t packets, size_t bytes);
  std::optional<Duration> pass_kernel(const SimCores::User& kernel, size_t packets);

  Sim& sim_;
  std::deque<Machine> machines_;
  absl::flat_hash_map<NodeId, Machine*> machine_of_;
};

}  // namespace duelcast::test
