// Links that are broken between roles, while every node runs.
#pragma once

#include "sim/cluster.h"

namespace duelcast::test {

class Partition {
 public:
  explicit Partition(Cluster& cluster) : cluster_(cluster) {}

  // No traffic will pass between these nodes and those of the role.
  void add(const std::vector<NodeId>& nodes, Role from);
  // Those that added something.
  size_t cuts() const { return words_.size(); }
  // It tells the recorder of the outages that it amounts to.
  void set(bool apart) const;

 private:
  // No node of one role reaches any of the other.
  bool parts(Role a, Role b) const;
  bool parts_edges_from(Role role) const;
  std::vector<check::Fault::Kind> outages() const;

  Cluster& cluster_;
  // Both ways.
  std::set<std::pair<NodeId, NodeId>> broken_;
  std::vector<std::string> words_;
};

}  // namespace duelcast::test
