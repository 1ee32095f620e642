#pragma once

#include <set>

#include "stage/lanes/scorer.h"

namespace duelcast::stage {

// Sees finished battles out. Once its ledger is decided, and a window after its end, a battle is settled.
// When its vote IDs have expired too, and a majority has stored its result, it is retired from memory.
// Once the result has had its time, it is dropped.
class Janitor : public Observer {
 public:
  struct Uses {
    const CellSettings& settings;
    Archive& archive;
  };

  Janitor(Term& term, const Uses& uses);

  void on_change(const Staged& staged) override;

 private:
  void sweep();
  // Says whether it has proposed a decision.
  bool decide_ledger(const Staged& staged);
  void retire();
  void drop_results();

  Term& term_;
  Uses uses_;
  // Serials.
  std::set<uint64_t> awaiting_ledgers_;
  // Times and serials.
  std::set<std::pair<Time, uint64_t>> to_settle_;
  Time drop_from_;
  Timer timer_;
};

}  // namespace duelcast::stage
