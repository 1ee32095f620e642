#pragma once

#include "stage/results/comparison.h"
#include "stage/results/ledgers.h"

namespace duelcast::stage {

// Brings each shard's results into this member's store, in sequence and each after its ledger: from memory
// while the shard has them, and otherwise from another member's store. It leaves out those that are dropped.
class ResultCopier {
 public:
  ResultCopier(Node& node, StoreWorker& store, const Replica& replica, StoreBoard& board, Ledgers& ledgers,
               const Comparison& comparison, Ages& ages);

  // Call it when the store has been opened.
  void start() { sent_below_floor_.clear(); }
  // Stores what the shard has settled, unless that is under way.
  void catch_up(LogNumber log);
  // Whether a member may keep results at or below this store's floor, which it has yet to send.
  bool has_gap(const LogId& shard) const { return gap(shard).has_value(); }
  // Its answer may never come.
  void stop_awaiting(NodeId peer);

 private:
  uint64_t stored(const LogId& shard) const { return board_.own_mark(shard).sequence; }
  // Such a member, and what to ask it for.
  std::optional<std::pair<NodeId, AskResults>> gap(const LogId& shard) const;
  void ask(NodeId peer, const AskResults& results);
  void take(NodeId from, ResultPage page);
  void leave_out_dropped(ResultPage& page) const;
  void cut_at_first_lacking_ledger(ResultPage& page);
  // The page goes on from the store's mark, unless `filler` has sent it for a gap.
  void write(ResultPage page, std::optional<NodeId> filler = std::nullopt);
  bool may_pass_on(const StoredResult& result) const;
  void send_page(NodeId to, const AskResults& ask);

  Node& node_;
  StoreWorker& store_;
  const Replica& replica_;
  StoreBoard& board_;
  Ledgers& ledgers_;
  const Comparison& comparison_;
  Ages& ages_;
  // Up to which sequence each member has sent what it keeps below this store's floor.
  std::map<std::pair<NodeId, LogId>, uint64_t> sent_below_floor_;
  // By log number.
  std::vector<bool> writing_;
  std::vector<Time> ask_at_;
  // The member that was last asked for a page.
  NodeId awaited_ = NodeId::none;
  Time awaited_until_;
};

}  // namespace duelcast::stage
