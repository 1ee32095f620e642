#pragma once

#include "stage/results/store_board.h"

namespace duelcast::stage {

// Finds how many of each shard's results have had their time. Each member reads that from its own store and
// tells the others, and a shard's leader drops what a majority calls due. See journal/result-retention.md.
class Ages {
 public:
  Ages(Node& node, StoreWorker& store, const StoreBoard& board);

  // Call it when the store has been opened.
  void start();
  // Call it when that shard has gained results in a gap, or later dates.
  void forget(LogNumber log) { scans_[log] = {.round = scans_[log].round + 1}; }
  // Call it now and then. It reads the store only when more may have become due.
  void look();
  // By log number, the sequence up to which this store's results are due.
  std::vector<uint64_t> due() const;
  // Empty unless the shard's log has more to drop.
  std::optional<step::DropThrough> drop_for(const LogId& shard) const;

 private:
  struct Scan {
    ResultStore::Aging aging;
    // What it went by. Its findings hold only while that does not fall.
    WallMs due_before = 0;
    uint64_t round = 0;
    bool reading = false;
  };

  void look(LogNumber log, WallMs due_before, WallMs now);

  Node& node_;
  StoreWorker& store_;
  const StoreBoard& board_;
  // By log number.
  std::vector<Scan> scans_;
};

}  // namespace duelcast::stage
