#pragma once

#include <absl/container/btree_set.h>

#include "contracts/messages/tally.h"
#include "runtime/log/leaders.h"

namespace duelcast {

// A stage node's way to the lanes of the battles whose shards it leads.
class LaneWatcher : public Part {
 public:
  // To be called once the shard's log has the reports, with what the lane must do about those that it did not
  // take as they were. Voters' answers wait for that.
  using Committed = std::function<void(LaneOrders orders)>;

  // A shard's leader.
  class Listener {
   public:
    virtual ~Listener() = default;
    virtual void on_reports(const tally::Counts::Group& group, bool urgent, Committed committed) = 0;
    // See tally::Confirm::Item.
    virtual std::optional<std::vector<uint64_t>> unspilled(const tally::Counts::Group& /*whole*/) const {
      return std::vector<uint64_t>();
    }
    // Whether it may yet take all that the lane holds, even of a battle that has closed.
    virtual bool doubts(const LogId& /*lane*/) const { return false; }
    // See tally::Lease.
    virtual uint64_t roster_reports() const { return 0; }
    virtual void on_outgrown(const tally::Outgrown& /*outgrown*/) {}
    virtual void on_vacancy(const tally::Vacancy& /*vacancy*/) {}
    // The lane's cell has been founded anew. It is told again and again.
    virtual void on_lost(const LogId& lane) = 0;
    virtual void on_barred(const LogId& /*lane*/, const Bar& /*bar*/) {}
    virtual void on_sealed(const tally::Sealed& /*sealed*/) {}
    // They may be of another epoch of the shard.
    virtual LaneOrders review(const tally::Holdings& holdings) = 0;
  };

  LaneWatcher(Node& node, Leaders& leaders);

  void watch(const LogId& shard, Listener& listener);
  void unwatch(const LogId& shard);
  // While a battle is added, its lanes give all their counts of its shard, and then each change. The lanes of
  // one that is `just_created`, if its shard used none of them, are fresh for that shard until they can
  // answer.
  // Those before `first_lane` have been added already.
  void add(const Ballot& ballot, bool just_created, size_t first_lane = 0);
  void remove(const Ballot& ballot);
  // Whether each lane of an added battle has a leader that was heard lately, so that its reports are current.
  // A leader that this node cannot reach is heard through its followers.
  bool fresh(const Ballot& ballot) const;
  // The same for any span up to a few seconds.
  bool current_within(const Ballot& ballot, Duration span) const;
  // Whether its lanes tell new IDs to retry for lack of room, and have done so for that long.
  bool lacks_room(const Ballot& ballot, Duration span) const;
  // Whether one of its lanes cannot forward its votes.
  bool lacks_way(const Ballot& ballot) const { return without_way_.contains(ballot.poll); }
  // When a lane last had an answer from an earlier leader of a watched shard. Empty until a lane has
  // reported, and kLongAgo if none remembers.
  std::optional<Time> last_led(const LogId& shard) const { return pasts_.at(shard).led; }

  // What is added at once goes in one message. A lane that misses it is told when it next reports the battle.
  LaneOrders& orders_for(const LogId& lane);

  void on_peer_health(NodeId peer) override;
  void on_peer_reset(NodeId peer) override;
  void on_fleet_change() override;

 private:
  // With one tally cell.
  struct Dealings {
    struct Use {
      size_t battles = 0;
      // When a new battle began it.
      Time begun = Time::min();
    };
    absl::btree_map<tally::Pair, Use> pairs;
    // The members whose current session has been sent the pairs.
    absl::btree_set<NodeId> told;

    tally::Watch watch() const;
  };

  struct Past {
    Time watched_from;
    std::optional<Time> led{};
  };

  void note_past(const LogId& shard, const tally::Obeyed& obeyed);
  bool heard_within(const tally::Pair& pair, Duration span) const;
  void take(NodeId from, const tally::Counts& counts);
  void take(NodeId from, const tally::Holdings& holdings);
  void take(NodeId from, const tally::AskLease& ask);
  Listener* listener_of(const LogId& shard) const;
  void take_room(const tally::Counts& counts);
  void confirm();
  void announce(const Dealings& dealings);
  void flush();
  void recount_silent_lanes();
  bool recount_due(const LogId& lane);
  bool catching_up();
  void tick();

  Leaders& leaders_;
  absl::btree_map<LogId, Listener*> shards_;
  absl::btree_map<LogId, Past> pasts_;
  absl::btree_map<CellNumber, Dealings> cells_;
  // When each lane's leader was last heard.
  absl::btree_map<LogId, Time> heard_;
  // The same through a follower.
  absl::btree_map<LogId, Time> vouched_;
  absl::btree_map<LogId, Time> recounted_;
  // When a battle was first and last said to be refused votes, without a gap.
  absl::btree_map<Poll, std::pair<Time, Time>> refused_;
  // When that was last said of a battle.
  absl::btree_map<Poll, Time> without_way_;
  // Emptied at the end of each turn of the loop.
  absl::btree_map<LogId, LaneOrders> orders_;
  absl::btree_map<NodeId, tally::Confirm> confirms_;
  Time running_at_ = node_.now();
  Time caught_up_at_ = kLongAgo;
  Timer confirm_timer_;
  Timer flush_timer_;
  Timer tick_timer_;
};

}  // namespace duelcast
