#pragma once

#include "stage/results/searches.h"

namespace duelcast::stage {

// Compares a store that has just been opened with the other members'. A mark says only how many results a
// store has, and one of another history can have as many. So the stores say what their results are, at the
// newest sequence that both have.
class Comparison {
 public:
  class Judge {
   public:
    virtual ~Judge() = default;
    virtual ResultsMark own_mark(const LogId& shard) const = 0;
    // Whether this member's store is known to be of another history.
    virtual bool abandoned() const = 0;
    // The same for a store with that mark, or nothing until the shard's log has caught up.
    virtual std::optional<bool> abandoned(const LogId& shard, const ResultsMark& mark) const = 0;
    virtual void on_compared(const LogId& shard, bool outvoted) = 0;
  };

  Comparison(Node& node, StoreWorker& store, Judge& judge);

  // To be repeated while the shard's mark is unchecked.
  void ask(const LogId& shard);
  // The members whose results of that shard differ from this one's.
  std::vector<NodeId> rivals(const LogId& shard) const;

 private:
  struct Answer {
    // `same` is for this store's newest result.
    enum class Word : uint8_t { unknown, same, differs } word = Word::unknown;
    ResultsMark mark;
  };

  void answer(NodeId to, const AskIdentity& ask);
  void take(NodeId from, const IdentityTold& told);
  void decide(const LogId& shard);

  Node& node_;
  StoreWorker& store_;
  Judge& judge_;
  std::map<LogId, std::map<NodeId, Answer>> answers_;
};

}  // namespace duelcast::stage
