#pragma once

#include <set>
#include <string>

#include "front/descriptor.h"

namespace duelcast::load {

// A network namespace with only loopback, for this process and those that it starts afterwards. Packets are
// dropped and diverted there and nowhere else, so the machine's own rules are never touched. Every call
// throws if the system refuses.
class PrivateNetwork {
 public:
  // Two addresses, of which the second is empty for all others.
  using Cut = std::pair<std::string, std::string>;

  // The process must have one thread. It never leaves the namespace.
  PrivateNetwork();
  // Silently drops all packets between each pair, in place of the earlier ones.
  void cut(const std::set<Cut>& cuts) const;
  // Lets sockets bind to the addresses of `block`, and sends all that they send or are sent to the tun device
  // that it returns. A packet arrives once it is written back there. Each block needs its own `number`.
  static front::Descriptor divert(const std::string& block, uint32_t number, int packet_bytes);
};

}  // namespace duelcast::load
