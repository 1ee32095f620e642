#pragma once

#include "fleet/fleet_file.h"

namespace duelcast::load {

// Two nodes, of which the second is empty for everybody else.
using Cut = std::pair<std::string, std::string>;

// Drops nodes' packets in silence, with an nftables table that goes when this does. Every call throws if the
// system refuses.
class Firewall {
 public:
  // With an empty `machine`, all nodes are here and each has an address of its own. Otherwise that machine's
  // nodes share theirs, so they must start after this and run in groups of their own.
  Firewall(const FleetFile& fleet, std::string machine);
  Firewall(const Firewall&) = delete;
  Firewall& operator=(const Firewall&) = delete;
  ~Firewall();

  // In place of the earlier ones.
  void cut(const std::vector<Cut>& cuts);

 private:
  std::string rules_by_address(const Cut& cut) const;
  std::string rules_by_socket(const std::string& name, const std::string& peer) const;

  const FleetFile& fleet_;
  std::string machine_;
  std::string rules_;
};

}  // namespace duelcast::load
