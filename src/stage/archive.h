#pragma once

#include "runtime/log/replica.h"
#include "stage/member_messages.h"
#include "stage/shard_state.h"

namespace duelcast::stage {

// Keeps a node's result store complete. It stores each shard's results in sequence: from memory while the
// shard has them, and otherwise from a peer's store.
class Archive : public Part {
 public:
  // `shards` is by log number.
  Archive(Node& node, ResultStore& store, const Replica& replica, std::vector<const ShardState*> shards);

  // The sequence up to which this node, and a majority of the cell, have stored the shard's results.
  uint64_t stored(const LogId& shard) const { return mark_of(node_.id(), shard); }
  uint64_t stored_by_majority(const LogId& shard) const;
  // Gives null for a battle that is not stored.
  void find(const BattleId& id, Reply<BattlePtr> reply);
  // Stores what the shard has settled, unless that is under way.
  void catch_up(LogNumber log);

  std::string waiting_for() const override;
  void on_peer_reset(NodeId peer) override { clocks_.erase(peer); }

 private:
  // Runs `job` on the bulk thread. `done` learns whether it worked.
  void work(std::function<void()> job, std::function<void(bool)> done);
  void tick();
  void write(ResultPage page);
  void send_page(NodeId to, const AskResults& ask);
  // The members' wall clocks in rising order, with 0 for one that is not known.
  std::vector<WallMs> cell_clocks() const;
  uint64_t mark_of(NodeId member, const LogId& shard) const;
  const std::vector<NodeId>& members() const;

  ResultStore& store_;
  const Replica& replica_;
  std::vector<const ShardState*> shards_;
  std::map<NodeId, std::map<LogId, uint64_t>> marks_;
  // As the other members last told them.
  std::map<NodeId, WallMs> clocks_;
  // By log number.
  std::vector<bool> writing_;
  std::vector<Time> ask_at_;
  size_t jobs_ = 0;
  Time prune_at_;
  uint64_t& failures_;
  Timer timer_;
};

}  // namespace duelcast::stage
