#pragma once

#include "base/error.h"
#include "runtime/log/leaders.h"

namespace duelcast::stage {

// Picks the shards of new battles. It asks only the stage cell of the battle's home, and the next ones of its
// region while a cell has no shard that is led and has room.
class Minter {
 public:
  Minter(Node& node, Leaders& leaders, Duration patience);

  void mint(uint64_t nonce, size_t region, LogRoom least, Reply<BattleId> reply);

 private:
  struct Order {
    uint64_t nonce = 0;
    size_t region = 0;
    LogRoom least = LogRoom::plenty;
    Time deadline;
    Reply<BattleId> reply;
  };

  // Empty while it waits for a cell's first news.
  std::optional<Result<BattleId>> try_mint(uint64_t nonce, size_t region, LogRoom least);
  void serve();

  Node& node_;
  Leaders& leaders_;
  Duration patience_;
  std::vector<Order> orders_;
  Timer serve_{node_, [this] { serve(); }};
};

}  // namespace duelcast::stage
