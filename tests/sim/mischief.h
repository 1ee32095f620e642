#pragma once

#include "sim/cluster.h"

namespace duelcast::test {

// Random faults. Each way of playing them runs the world until all are undone, and tells the recorder of the
// outages that the promises allow for. It never damages more than a minority of a cell's disks at once.
class Mischief {
 public:
  Mischief(Cluster& cluster, const BattleId& battle) : cluster_(cluster), battle_(battle) {}

  // A few times, a minority of some roles fails or is restarted at once. Nothing is excused.
  void fail_minorities();
  // A whole role or a cell's majority is lost for a while, or every machine loses power.
  void cause_outage();
  // Overlapping faults of every kind, on nodes, links and disks. Only the bar's freshness is excused.
  void run_wild();

 private:
  void fail(NodeId id, Duration span);
  void crash(NodeId id, Crash how, Duration span);
  void restart_gently(NodeId id);
  void fail_disk(NodeId id, Duration span);
  void fail_link(Duration span);
  void split_cell(Duration span);
  void step_clock();
  void make_slow();
  DiskState choose_disk(NodeId id);
  void undo_in(Duration span, std::optional<NodeId> victim, std::function<void()> undo);
  void await_undoing();

  // Groups that must keep a majority: each cell, and each other role. The busiest node often comes first.
  std::vector<std::vector<NodeId>> groups(Role role);
  NodeId any_node();
  bool chance(uint64_t one_in) { return cluster_.draw(one_in) == 0; }
  Duration between(Duration low, Duration high) { return cluster_.sim().between(low, high); }

  Cluster& cluster_;
  BattleId battle_;
  std::set<NodeId> failing_;
  size_t open_faults_ = 0;
};

}  // namespace duelcast::test
