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
  // Throws unless the process is in one.
  static void require();
  // Lets sockets bind to the addresses of `block`, and sends all that they send or are sent to the tun device
  // that it returns. A packet arrives once it is written back there. Each block needs its own `number`.
  static Descriptor divert(const std::string& block, uint32_t number, int packet_bytes,
                           bool takes_bursts = false);
  // Adds a block to the device with that number.
  static void divert_too(const std::string& block, uint32_t number);
  // What is written to another `device` for the block then goes to the block's own.
  static void divert_after(const std::string& device, const std::string& block, uint32_t number);
};

}  // namespace duelcast::load
