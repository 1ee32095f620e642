#pragma once

#include "sim/crowd.h"
#include "sim/partition.h"

namespace duelcast::test {

// Random faults. Each way of playing them runs the world until all are undone, and tells the recorder of the
// outages that the promises allow for. It never damages more than a minority of a cell's disks at once.
class Mischief {
 public:
  // Interruptions last up to a minute if they may be long, and otherwise up to 7 s.
  Mischief(Cluster& cluster, Crowd& crowd, bool long_interruptions)
      : cluster_(cluster), crowd_(crowd), long_interruptions_(long_interruptions) {}

  // A few times, a minority of some roles fails or is restarted at once. Nothing is excused.
  void fail_minorities();
  // One node at a time cannot reach some roles. The picture and the votes must go on within 2 s.
  void starve_one();
  // Viewers and a host drop off the network or stop reading.
  void interrupt_clients();
  // A whole role or a cell's majority is lost for a while, or every machine loses power.
  void cause_outage();
  // Overlapping faults of every kind, on nodes, links and disks.
  void run_wild();
  // One or two partitions between roles, or between some nodes and a role. Most lie across a timed close.
  void part_roles();
  // A node is paused or dead for 0.7 s in every 4 s, across a timed close.
  void flap();
  // Clocks are slewed, which nobody may notice, and VMs are paused.
  void bend_clocks();
  // Blackouts and lags, often on links that are a third to a half full.
  void disturb_network();
  // A member is replaced or cloned. The machine before it returns, and meets those who have missed the most.
  void swap_machines();

 private:
  void fail(NodeId id, Duration span);
  void crash(NodeId id, Crash how, Duration span);
  void restart_gently(NodeId id);
  void fail_disk(NodeId id, Duration span);
  void fail_link(Duration span);
  void split_cell(Duration span);
  void keep_apart(NodeId id, Duration span);
  void step_clock();
  void make_slow();
  void slew_clock();
  void pause_vm(NodeId id, Duration span);
  void hiccup(Duration span);
  void add_any_cut(Partition& partition, bool of_votes);
  // Runs until a new battle's countdown has about that much left, and aims at the nodes which serve it.
  void approach_close(Duration left);
  DiskState choose_disk(NodeId id);
  void undo_in(Duration span, std::optional<NodeId> victim, std::function<void()> undo);
  void watch_for_outages();
  // All of a role's nodes, or a cell's majority.
  bool has_lost(Role role, CellNumber cell = 0);
  void await_undoing();
  void await_way_back(Duration interruption);
  Duration any_interruption();

  // Groups that must keep a majority: each cell, and each other role. The busiest node often comes first.
  std::vector<std::vector<NodeId>> groups(Role role);
  NodeId any_node();
  bool chance(uint64_t one_in) { return cluster_.draw(one_in) == 0; }
  Duration between(Duration low, Duration high) { return cluster_.sim().between(low, high); }

  Cluster& cluster_;
  Crowd& crowd_;
  bool long_interruptions_;
  BattleId target_ = crowd_.long_battle();
  std::set<NodeId> failing_;
  // A member that runs on a machine which has lost its seat.
  std::optional<NodeId> returned_;
  size_t open_faults_ = 0;
  // With the stage cell that each is confined to, or 0.
  std::set<std::pair<check::Fault::Kind, CellNumber>> outages_;
  bool watching_for_outages_ = false;
  bool hiccuping_ = false;
};

}  // namespace duelcast::test
