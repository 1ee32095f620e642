#pragma once

#include <set>

#include "stage/member_messages.h"
#include "stage/results/store_worker.h"

namespace duelcast::stage {

// Looks for a result in all members' stores at once. Any one may say that here it is, after its Recheck. That
// it never was takes a majority, since one store can be old or damaged without knowing it.
class Searches {
 public:
  class Marks {
   public:
    virtual ~Marks() = default;
    virtual ResultsMark own_mark(const LogId& shard) const = 0;
    // This member's store is open, and not known to be damaged.
    virtual bool sound() const = 0;
    virtual Eras::Verdict judge(const LogId& shard, const ResultsMark& mark) const = 0;
    virtual bool rechecked(const StoredResult& result) const = 0;
  };

  Searches(Node& node, StoreWorker& store, const Marks& marks);

  // Gives null if the battle is not among its shard's results up to that sequence. A result that is due to be
  // dropped is given only if a majority still has it, so it neither comes back nor hides a later battle.
  void find(const BattleId& id, uint64_t up_to, WallMs due_before, Reply<BattlePtr> reply);

 private:
  struct Search {
    LogId shard;
    uint64_t up_to = 0;
    WallMs due_before = 0;
    Reply<BattlePtr> reply;
    Time deadline;
    std::set<NodeId> awaited;
    size_t misses = 0;
    // By the result's identity.
    std::map<uint64_t, size_t> keepers{};
    bool missed_here = false;
  };

  void look_up(const AskResult& ask, const std::function<void(ResultSought)>& answer);
  void take(NodeId from, ResultSought sought);
  void finish(uint64_t request, Result<BattlePtr> result);
  void give_up();

  Node& node_;
  StoreWorker& store_;
  const Marks& marks_;
  // It starts at random, so that an answer for this node's previous life matches no search.
  uint64_t last_request_ = node_.world().random() >> 1U;
  std::map<uint64_t, Search> searches_;
  Timer timer_{node_, [this] { give_up(); }};
};

}  // namespace duelcast::stage
