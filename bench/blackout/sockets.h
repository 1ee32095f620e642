// The kernel's view of the clients' sockets, which is the same whatever program holds them.
#pragma once

#include <absl/container/flat_hash_map.h>

#include <set>

#include "base/descriptor.h"
#include "fleet/fleet_file.h"

namespace duelcast::bench {

// The bytes that each open connection to an edge has received, by its socket's cookie.
using Received = absl::flat_hash_map<uint64_t, uint64_t>;

class ClientSockets {
 public:
  // Each machine of the fleet is a network namespace of the same name. Both throw if the system refuses.
  explicit ClientSockets(const FleetFile& fleet);
  Received read() const;

 private:
  void read(const Descriptor& machine, Received& received) const;

  std::set<uint16_t> ports_;
  std::vector<Descriptor> machines_;
};

}  // namespace duelcast::bench
