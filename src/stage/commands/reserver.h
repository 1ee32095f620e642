#pragma once

#include "stage/term.h"

namespace duelcast::stage {

// Reserves each next that this shard's battles have named while its own shard was out of reach.
class Reserver : public Observer {
 public:
  Reserver(Term& term, OtherShards& shards) : term_(term), shards_(shards) { wake(); }

  void on_change(const Staged& /*staged*/) override { wake(); }
  void on_answer(uint64_t /*request*/, const Result<const Battle*>& /*result*/,
                 uint64_t /*ticket*/) override {
    wake();
  }

 private:
  void wake();
  void ask();

  Term& term_;
  OtherShards& shards_;
  std::set<BattleId> asked_;
  Timer timer_{term_.node, [this] { ask(); }};
};

}  // namespace duelcast::stage
