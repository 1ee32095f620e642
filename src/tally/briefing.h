#pragma once

#include <deque>
#include <map>
#include <set>

#include "contracts/messages/tally.h"
#include "runtime/node/node.h"

namespace duelcast {

// A lane's log may have gone back to before a bar or a spill, which its counts do not show. So after an
// election by all, a shard's votes wait here until that shard has said that the lane lacks no order. If it
// lacks only spills that cannot be given yet, just those battles' votes are told to retry.
//
// Votes also wait here until a lease covers them. See Leases.
class Briefing {
 public:
  struct Waiting {
    NodeId from;
    tally::Votes votes;
    Time since;
  };
  // Shows the shard what the lane has, given one of its batches that wait.
  using Ask = std::function<void(const Bytes& batch)>;

  Briefing(Node& node, Ask ask) : node_(node), ask_(std::move(ask)) {}

  void doubt() { briefed_.emplace(); }
  bool awaits(const LogId& shard) const { return doubts(shard) || waiting_.contains(shard); }
  // It is answered `retry` if the shard stays silent, and at once if an earlier batch has waited in vain.
  void hold(const LogId& shard, NodeId from, const tally::Votes& votes);
  // It is answered `retry` at once, and the shard is asked again.
  void turn_away(const LogId& shard, NodeId from, const tally::Votes& votes);
  // Gives the shard's votes that have waited, up to the first that is not `ready`. None before it has said
  // so.
  std::vector<Waiting> release(const LogId& shard, const std::function<bool(const Waiting&)>& ready);
  // The shard has said so, but for these battles.
  void finish(const LogId& shard, const std::vector<uint64_t>& unspilled);
  // The serials of those battles.
  std::span<const uint64_t> unspilled(const LogId& shard) const;
  // Has the shard asked again soon, as the batch has votes of such a battle.
  void remind(const LogId& shard, const Bytes& batch);
  // The lead is lost. The senders are told to ask the next leader.
  void give_up();

 private:
  bool doubts(const LogId& shard) const { return briefed_ && !briefed_->contains(shard); }
  void look();
  void refuse(NodeId from, const tally::Votes& votes);

  Node& node_;
  Ask ask_;
  // Empty without a doubt. Each shard has its `unspilled`.
  std::optional<std::map<LogId, std::vector<uint64_t>>> briefed_;
  std::map<LogId, Bytes> reminders_;
  std::map<LogId, std::deque<Waiting>> waiting_;
  // The shards for which a batch has waited in vain, until they speak.
  std::set<LogId> silent_;
  Timer timer_{node_, [this] { look(); }};
};

}  // namespace duelcast
