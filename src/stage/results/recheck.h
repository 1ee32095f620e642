#pragma once

#include <set>

#include "stage/member_messages.h"
#include "stage/results/store_worker.h"

namespace duelcast::stage {

// Compares all the results that a store had when it was opened with the other members', in the background and
// from the newest down. An earlier release may have added the present results behind those of another
// history, and such a store passes its Comparison.
class Recheck {
 public:
  // `outvoted` is called if a majority has one other result in the place of one of this store's.
  Recheck(Node& node, StoreWorker& store, std::function<void()> outvoted);

  void start(const std::map<LogId, ResultsMark>& marks);
  bool passed(const LogId& shard, uint64_t sequence) const;
  // The pass cannot go on, as that member has another result in the place of one of this store's.
  bool tied_with(const LogId& shard, NodeId member) const;

 private:
  struct Rest {
    // The results above this sequence have passed.
    uint64_t up_to = 0;
    // What each member has of the next stretch, this one included.
    std::map<NodeId, ResultStore::Identities> told{};
  };
  enum class Verdict : uint8_t { passes, undecided, outvoted };

  void step();
  void answer(NodeId to, const AskStretch& ask);
  void take(NodeId from, StretchTold told);
  Verdict judge(const Rest& rest, uint64_t sequence, uint64_t own) const;

  Node& node_;
  StoreWorker& store_;
  std::function<void()> outvoted_;
  std::map<LogId, Rest> rests_;
  // The shards take turns.
  LogId last_;
  // The members for whom a stretch is being read.
  std::set<NodeId> reading_for_;
  Timer timer_{node_, [this] { step(); }};
};

}  // namespace duelcast::stage
