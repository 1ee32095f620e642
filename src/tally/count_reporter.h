// A tally node's side of the talk with the stages. It reports its lanes' changed counts in rounds, one
// message to each stage node, and passes their confirmations to the lanes, whose answers wait for them.
#pragma once

#include <map>
#include <set>

#include "contracts/messages/tally.h"
#include "runtime/log/replica.h"
#include "tally/removed_stages.h"

namespace duelcast {

class BatchMerger;
class Lane;
class Headroom;

class CountReporter : public Part {
 public:
  static constexpr Duration kShowHoldings = 2s;

  CountReporter(Node& node, Headroom& headroom, const BatchMerger& forwarder,
                const std::vector<std::unique_ptr<Lane>>& lanes);

  // A lane has changes to report, after deciding so many votes.
  void wake(size_t votes);
  // A lane has a new leader, on this node, or one that waits for that shard's orders.
  void report_all(const Lane& lane, std::optional<LogId> shard = {});
  // Each of many battles that end together may ask for that, so it is done once in a heartbeat at most.
  void report_all_soon(const Lane& lane, const LogId& shard);
  // A lane has passed votes on to another. See tally::NoWay.
  void note_forward();

  void on_peer_health(NodeId peer) override;
  void on_peer_reset(NodeId peer) override { watchers_.erase(peer); }

 private:
  struct Watcher {
    // Sorted.
    std::vector<tally::Pair> pairs;
    Time last_sent{};
    // By lane: how far its last recount reached, and whether this member was current then.
    std::map<LogNumber, std::pair<LogIndex, bool>> recounted;
  };

  // Null unless this node holds that lane, in that epoch.
  Lane* find(const LogId& lane) const;
  std::vector<NodeId> watchers_of(const tally::Pair& pair) const;
  void watch(NodeId from, tally::Watch watch);
  void recount(NodeId from, const tally::Recount& recount);
  void confirm(NodeId from, const tally::Confirm& confirm);
  void ask_for_lease(NodeId stage);
  void take(NodeId from, const tally::Lease& lease);
  size_t report_changes(Lane& lane, std::map<NodeId, tally::Counts>& messages);
  void add_outgrown(tally::Counts& counts, const Watcher& watcher, const Lane& lane) const;
  void add_room(tally::Counts& counts, const Watcher& watcher, Lane& lane) const;
  void send_current(NodeId to, const Watcher& watcher, tally::Counts counts) const;
  void send_round();
  void send_asked();
  void send_heartbeats();
  void check_forwards();
  void tell_watchers(const tally::NoWay& news);
  void show_holdings();
  std::vector<LogId> leading() const;

  Headroom& headroom_;
  const BatchMerger& forwarder_;
  const std::vector<std::unique_ptr<Lane>>& lanes_;
  std::map<NodeId, Watcher> watchers_;
  RemovedStages removed_{node_};
  size_t votes_in_round_ = 0;
  Time next_round_{};
  // Until then it also shows the holdings that have no battle left.
  Time remind_until_{};
  std::set<tally::Pair> asked_;
  Time next_asked_{};
  Timer asked_timer_{node_, [this] { send_asked(); }};
  Timer forwards_timer_{node_, [this] { check_forwards(); }};
  Timer round_timer_;
  Timer heartbeat_timer_;
  Timer holdings_timer_;
  uint64_t& reports_;
};

}  // namespace duelcast
