#pragma once

#include "stage/results/store_board.h"

namespace duelcast::stage {

// Frees the space of what the logs have dropped, and of old ledgers that have no result. No answer depends on
// how far it has come.
class Pruner {
 public:
  Pruner(Node& node, StoreWorker& store, const StoreBoard& board);

  // Call it when the store has been opened.
  void start() { std::ranges::fill(sweeps_, Sweep{}); }
  // Call it now and then.
  void prune();

 private:
  // A step needs a few megabytes of free disk, so it is halved whenever it fails.
  static constexpr size_t kMostRows = 256;

  // A shard's rows up to `after` have been seen to, as of so many Retention::releases.
  struct Sweep {
    uint64_t after = 0;
    uint64_t releases = 0;
  };

  size_t rows() const { return std::min(rows_, store_.room() / StoreWorker::kRowCost); }
  void sweep(LogNumber log);
  // `deleted` is called if the results are gone.
  void remove(ResultStore::Names results, std::function<void()> deleted);
  void go_on(bool worked);
  ResultStore::Serials battles_in_memory() const;

  Node& node_;
  StoreWorker& store_;
  const StoreBoard& board_;
  // By log number.
  std::vector<Sweep> sweeps_;
  size_t rows_ = kMostRows;
  // kNever while a step is under way.
  Time step_at_;
  Time ledgers_at_;
};

}  // namespace duelcast::stage
