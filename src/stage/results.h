#pragma once

#include <map>
#include <memory>
#include <span>

#include "contracts/model/battle.h"

struct sqlite3;

namespace duelcast {

// A shard numbers its results upwards from 1, alike on every replica.
struct StoredResult {
  uint64_t sequence = 0;
  Battle battle;
  // Its time in the store counts from here.
  WallMs kept_from = 0;
};

// One stage node's ended battles, in SQLite. Calls block, so the stage makes them on its bulk thread.
// Failures, and a result whose checksum is wrong, throw std::runtime_error.
//
// A simulation keeps one store in memory for each node, across crashes. It restarts a node with a new store
// for an empty disk, and with an earlier `copy` for an old one.
class ResultStore {
 public:
  // Creates the file if need be. The default keeps everything in memory.
  explicit ResultStore(const std::string& path = ":memory:");
  // A store in memory with the same contents.
  ResultStore copy() const;

  // For each shard, the sequence up to which this store has every result that is still kept.
  std::map<LogId, uint64_t> marks() const;
  // Adds the results and raises the shard's mark, in one durable step.
  void add(const LogId& shard, std::span<const StoredResult> results, uint64_t mark);
  std::optional<Battle> find(const BattleId& id) const;
  std::vector<StoredResult> page(const LogId& shard, uint64_t after, size_t limit) const;
  // Drops up to `limit` battles that are kept from before that time.
  void prune(WallMs before, size_t limit);

 private:
  std::unique_ptr<sqlite3, int (*)(sqlite3*)> database_;
};

}  // namespace duelcast
