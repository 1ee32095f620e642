#pragma once

#include <set>

#include "stage/results/ages.h"

namespace duelcast::stage {

// Compares a store that has just been opened with the other members', a stretch of results at a time and from
// the newest down. A mark says only how many results a store has, and one of another history can have as
// many.
//
// The store is unchecked until its newest results have passed. All its results then pass in the background,
// against checked stores only, since an earlier release may have added the present ones behind others.
class Comparison {
 public:
  // `decided` hears that a shard's mark has been checked, or that a majority has another result in the place
  // of one of this store's.
  using Decided = std::function<void(const LogId& shard, bool outvoted)>;
  Comparison(Node& node, StoreWorker& store, const StoreBoard& board, Ages& ages, Decided decided);

  // Call it when the store has been opened.
  void start();
  // Asks about the marks that are unchecked. Call it now and then.
  void check();
  bool passed(const StoredResult& result) const;
  // A member that has another result in the place of one of this store's, while no majority can judge.
  std::optional<NodeId> rival(const LogId& shard) const;

 private:
  struct Pass {
    AskStretch stretch;
    // What each member has of it, this one included.
    std::map<NodeId, StretchTold> told{};
  };
  enum class Verdict : uint8_t { passes, undecided, outvoted };

  void step();
  void ask(const Pass& pass);
  void answer(NodeId to, const AskStretch& ask);
  void take(NodeId from, StretchTold told);
  void decide_mark(Pass& pass);
  void decide_stretch(Pass& pass);
  void take_later_dates(const Pass& pass);
  // The least sequence for which all members have said what they have.
  static uint64_t lowest_of(const Pass& pass);
  bool all_heard(const Pass& pass) const;
  Verdict judge(const Pass& pass) const;
  Verdict judge(const Pass& pass, uint64_t sequence, uint64_t own) const;

  Node& node_;
  StoreWorker& store_;
  const StoreBoard& board_;
  Ages& ages_;
  Decided decided_;
  std::map<LogId, Pass> passes_;
  // The shards take turns.
  LogId last_;
  // For whom a stretch is being read.
  std::set<std::pair<NodeId, LogId>> reading_;
  Timer timer_{node_, [this] { step(); }};
};

}  // namespace duelcast::stage
