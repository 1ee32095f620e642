#pragma once

#include <absl/container/btree_set.h>

#include "log/leaders.h"
#include "tally/messages.h"

namespace duelcast {

// A stage node's way to the tally, for the shards that it leads.
class LaneWatcher : public Part {
 public:
  // Call `committed` once the shard's log has the reports. Voters' answers wait for that.
  using Reported =
      std::function<void(const tally::Counts::Group& group, bool urgent, std::function<void()> committed)>;

  LaneWatcher(Node& node, Leaders& leaders, Reported reported);

  // Brings all the counts of the shard's battles from every lane, and then each change.
  void watch(const LogId& shard);
  // Also gives up the shard's seals.
  void unwatch(const LogId& shard);
  // Whether the lane has a leader that was heard lately, so that its reports are current.
  bool fresh(const LogId& lane) const;

  // Lanes for a new battle, from the best cells. Empty if no tally cell is known to be founded.
  std::vector<LogId> pick_lanes();
  // Keeps asking until every lane has reported sealed or lost. Call it only once the close is committed.
  void seal(const Ballot& ballot);
  // Lets the lanes drop the vote IDs of a battle whose final is committed. Best effort.
  void expire(const Ballot& ballot);
  // All the shard's battles below `serial` have expired, so the lanes can drop every trace of them. Best
  // effort: call it every few seconds.
  void forget_below(const LogId& shard, uint64_t serial);

  void on_peer_health(NodeId peer) override;
  void on_peer_reset(NodeId peer) override;
  void on_fleet_change() override;

 private:
  // The seals that one lane has yet to report.
  struct Sealing {
    absl::btree_set<Poll> polls;
    NodeId asked = NodeId::none;
    Time asked_at{};
  };

  bool heard_within(const LogId& lane, Duration span) const;
  void take(NodeId from, const tally::Counts& counts);
  void confirm();
  void flush();
  tally::Watch current_watch() const;
  void announce_shards();
  void send_watches();
  void repeat_seals();
  void recount_silent_lanes();
  void tick();

  Leaders& leaders_;
  Reported reported_;
  // Each with the number of the Watch that added it.
  absl::btree_map<LogId, uint64_t> shards_;
  uint64_t watch_number_ = 0;
  // The tally nodes whose current session has been sent `shards_`.
  absl::btree_set<NodeId> told_;
  // When each lane's leader was last heard.
  absl::btree_map<LogId, Time> heard_;
  absl::btree_map<LogId, Sealing> sealing_;
  // Emptied at the end of each turn of the loop.
  absl::btree_map<LogId, LaneOrders> orders_;
  absl::btree_map<NodeId, tally::Confirm> confirms_;
  Timer confirm_timer_;
  Timer flush_timer_;
  Timer tick_timer_;
};

}  // namespace duelcast
