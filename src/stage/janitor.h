#pragma once

#include <set>

#include "stage/scorer.h"

namespace duelcast::stage {

// Sees finished battles out. A window after its end a battle is settled. Once its vote IDs have expired too,
// and a majority has stored its result, it is retired from memory.
class Janitor : public Observer {
 public:
  explicit Janitor(Term& term);

  void on_change(const Staged& staged) override;

 private:
  void sweep();
  void retire();

  Term& term_;
  // Times and serials.
  std::set<std::pair<Time, uint64_t>> to_settle_;
  Timer timer_;
};

}  // namespace duelcast::stage
