#pragma once

#include <string>

#include "base/descriptor.h"

namespace duelcast::load {

// A network namespace with only loopback, for this process and those that it starts afterwards. Packets are
// dropped and diverted there and nowhere else, so the machine's own rules are never touched. Every call
// throws if the system refuses.
class PrivateNetwork {
 public:
  // The process must have one thread. It never leaves the namespace.
  PrivateNetwork();
  // Lets sockets bind to the addresses of `block`, and sends all that they send or are sent to the tun device
  // that it returns. A packet arrives once it is written back there. Each block needs its own `number`.
  static Descriptor divert(const std::string& block, uint32_t number, int packet_bytes,
                           bool takes_bursts = false);
};

}  // namespace duelcast::load
