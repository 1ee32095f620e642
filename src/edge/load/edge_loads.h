#pragma once

#include <set>

#include "contracts/placement/homes.h"
#include "edge/load/link_losses.h"
#include "runtime/node/machine_load.h"
#include "runtime/node/node.h"

namespace duelcast {

// How full the edges on this machine and its neighbours are. Each tells the others once a second, and at once
// when it fills up. It is only a hint: nothing fails without it.
class EdgeLoads : public Part {
 public:
  static constexpr double kClosed = std::numeric_limits<double>::infinity();

  // `own` gives the share of this edge's limits that is in use, or kClosed if it takes no clients.
  EdgeLoads(Node& node, std::function<double()> own);

  // As last posted, also for this edge. It is 0 if nothing is known, and kClosed if the edge is out of reach.
  double of(NodeId edge) const;
  const MachineLoad& machine() const { return machine_; }
  // Of those that take clients.
  double mean() const;
  // The others that could take viewers from this one, each with the share of its limits that is free for
  // them.
  std::vector<std::pair<NodeId, double>> with_room() const;
  // The sum of those shares.
  double room() const;
  // The others that would admit a newcomer, each with this edge's part of the share of its limits that is
  // free.
  std::vector<std::pair<NodeId, double>> with_seats() const;
  // Tells the edges with room that viewers are on their way, so that they let them in whatever befalls them.
  void announce_movers();
  Time announced_movers_at() const { return announced_movers_at_; }
  // Those that were told last, as `with_room` had them.
  const std::vector<std::pair<NodeId, double>>& takers() const { return takers_; }
  // A neighbour has announced viewers. A dead edge's would come with them and be too many, but the close
  // waits for doors after a loss.
  bool expects_movers() const { return node_.now() < movers_until_ && !just_lost_a_neighbour(); }
  // Call it every few tens of milliseconds while the edge has many viewers.
  void post_if_changed();
  // Another edge is heard, and takes clients.
  bool another_is_open() const;
  // One of these machines has no edge that is heard.
  bool misses_a_machine() const;
  // A node on one of these machines has just failed, so the edges there may have too.
  bool just_lost_a_neighbour() const;
  // Other edges are heard, and each says that it takes no clients.
  bool others_closed() const;
  // This edge's links to most machines keep failing or losing packets, and those of another that is open do
  // not.
  bool worse_off() const { return worse_off_; }
  // The ways to most of these machines are slow, while another edge's are not. So this machine's link carries
  // less than it is offered.
  bool choked() const { return choked_; }
  // Is called when that changes.
  std::function<void()> on_choked = [] {};
  // Sends each of the other machines a packet.
  void knock();

  void on_peer_health(NodeId peer) override;
  void on_peer_reset(NodeId peer) override { posts_.erase(peer); }
  void on_fleet_change() override;

 private:
  double measure();
  void post();
  void judge_footing(Hearing::Footing footing);
  void try_links();
  void look_for_stall();
  std::set<MachineNumber> slow_machines() const;
  void time_another_way();
  void blame(Duration another_way);
  bool shares_the_link(NodeId peer) const;
  void judge_link(NodeId poster, bool blamed);

  std::function<double()> own_;
  MachineLoad machine_;
  std::vector<NodeId> peers_;
  absl::btree_map<NodeId, double> posts_;
  // When each node of these machines failed, unless it is back.
  absl::btree_map<NodeId, Time> failed_at_;
  // When each last posted, if it then was open, its links held and it did not stall.
  absl::btree_map<NodeId, Time> firm_;
  // The same, whether or not it stalled.
  absl::btree_map<NodeId, Time> sound_;
  LinkLosses losses_{node_};
  std::vector<std::pair<NodeId, double>> takers_;
  absl::btree_map<NodeId, Time> announced_at_;
  Time announced_movers_at_ = kLongAgo;
  Time movers_until_ = kLongAgo;
  bool worse_off_ = false;
  // When more than one of its ways was last slow.
  Time lagged_at_ = kLongAgo;
  Time slow_since_ = kNever;
  bool choked_ = false;
  size_t neighbours_ = 0;
  Time posted_at_;
  Timer post_;
  Time look_due_;
  Timer look_{node_, [this] { look_for_stall(); }};
};

}  // namespace duelcast
