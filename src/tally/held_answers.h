#pragma once

#include <absl/container/btree_map.h>

#include <deque>

#include "log/replica.h"
#include "tally/messages.h"

namespace duelcast {

// A lane leader's answers, until the stage has committed the counts that they rest on. So an acknowledged
// vote reaches the bar whatever fails next, its whole cell included.
class HeldAnswers {
 public:
  // Enough for a stage's election or a recount. A vote whose shard takes longer is answered `retry`, at once
  // from then on, so that it holds up no votes of other shards.
  static constexpr Duration kLongestHold = 550ms;

  explicit HeldAnswers(Node& node);

  // The answers to a batch that the entry at `index` has decided.
  void hold(LogIndex index, NodeId to, Bytes batch, tally::Answers answers);
  // A round of reports calls `await` for each shard whose counts have changed, and then `reported`.
  void await(const LogId& shard, LogIndex index, bool watched);
  void reported(LogIndex index);
  // The shard has committed all its counts of this lane up to that entry.
  void confirm(const LogId& shard, LogIndex index);
  // The lead is lost. The senders are told to ask the next leader.
  void give_up();

  size_t size() const { return held_.size(); }

 private:
  struct Held {
    LogIndex index = 0;
    Time since;
    NodeId to = NodeId::none;
    Bytes batch;
    tally::Answers answers;
  };
  // A shard that has yet to confirm the counts up to `awaited`.
  struct Debt {
    LogIndex confirmed = 0;
    LogIndex awaited = 0;
    // When it arose, or last shrank.
    Time since;
  };

  void release();
  void withhold_unconfirmed(Held& held);

  Node& node_;
  std::deque<Held> held_;
  absl::btree_map<LogId, Debt> debts_;
  // 0 until this leader's first round.
  LogIndex reported_ = 0;
  Timer release_timer_;
  uint64_t& withheld_;
};

}  // namespace duelcast
