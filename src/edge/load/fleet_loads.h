#pragma once

#include "edge/load/edge_loads.h"

namespace duelcast {

// How full each machine of this edge's region is, as of a second or two ago. It is only a hint.
//
// The machines form groups of seven. A group's *head* is an edge of the middle one, which hears the others'
// posts. The heads form a tree with six branches, and trade what they know with their parents. Other edges
// ask their head. Nothing stands in for a head: while it is down, the parts of the tree know only their own.
class FleetLoads : public Part {
 public:
  FleetLoads(Node& node, const EdgeLoads& posts);

  // The mean load of its open edges. Empty if that is not known.
  std::optional<double> of(MachineNumber machine) const;
  // Keeps the far machines' loads coming for the next seconds.
  void want();

  void on_fleet_change() override;

  // As it travels.
  struct Reading {
    uint16_t permille = 0;
    uint16_t age_ms = 0;
  };

 private:
  struct Known {
    double load = 0;
    Time at = kLongAgo;
  };

  void trade();
  void read_posts();
  std::vector<Reading> readings() const;
  void merge(const std::vector<Reading>& readings);

  const EdgeLoads& posts_;
  // The region's first machine, and from that one on.
  MachineNumber first_ = 0;
  std::vector<Known> known_;
  // Whom it asks: none at the root, and in a region whose machines all hear each other.
  NodeId above_ = NodeId::none;
  bool is_head_ = false;
  Time wanted_until_ = kLongAgo;
  Timer trade_{node_, [this] { trade(); }};
};

}  // namespace duelcast
