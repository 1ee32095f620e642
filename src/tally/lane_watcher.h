#pragma once

#include "log/leaders.h"
#include "model/battle.h"

namespace duelcast {

// One lane's committed points for one battle. Reports may repeat or come out of order.
struct LaneReport {
  enum class State : uint8_t {
    open,
    sealed,
    // The lane's cell was refounded, so its votes are gone.
    lost,
  };
  uint64_t serial = 0;
  State state = State::open;
  // By host number. It may be shorter than the roster.
  std::vector<Points> points;
};

// A stage node's way to the tally, for the shards that it leads.
class LaneWatcher : public Part {
 public:
  using Reported = std::function<void(const LogId& shard, const LogId& lane, std::span<const LaneReport>)>;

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
};

}  // namespace duelcast
