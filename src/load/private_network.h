#pragma once

#include <string>
#include <vector>

namespace duelcast::load {

// A network namespace with only loopback, for this process and those that it starts afterwards. Packets are
// dropped there and nowhere else, so the machine's own rules are never touched.
class PrivateNetwork {
 public:
  // The process must have one thread. It never leaves the namespace. Both throw if the system refuses.
  PrivateNetwork();
  // Silently drops all packets to and from these addresses, in place of the earlier ones.
  void cut_off(const std::vector<std::string>& addresses) const;
};

}  // namespace duelcast::load
