#pragma once

#include <absl/container/btree_map.h>

#include "contracts/placement/homes.h"
#include "runtime/node/node.h"

namespace duelcast {

// Whether this node's own way to the other machines loses many packets. A sick machine makes one link of each
// other node lossy, and all of its own. So each machine has one vote, however much is sent to it.
class LinkLosses {
 public:
  explicit LinkLosses(Node& node) : node_(node) {}

  // Call it once a second.
  void look();
  // Some links have lost many packets for two seconds. Those in use may be too few to tell whose fault it is.
  bool suspected() const { return lossy_looks_ >= kLooksToSuspect || heavy(); }
  // The links to most machines have, and for longer than the start and the end of an outage would explain.
  bool heavy() const { return node_.now() < heavy_until_; }

 private:
  static constexpr int kLooksToSuspect = 2;

  // Older packets count for less.
  struct Packets {
    double sent = 0;
    double lost = 0;
  };

  // Adds what the links have sent since the last look, and says whether they have lost any.
  bool count_packets();

  Node& node_;
  absl::btree_map<NodeId, LinkPackets> counted_;
  absl::btree_map<MachineNumber, Packets> machines_;
  // In a row.
  int lossy_looks_ = 0;
  Time heavy_until_ = kLongAgo;
};

}  // namespace duelcast
