#pragma once

#include <set>

#include "stage/term.h"

namespace duelcast::stage {

// Sees finished battles out. A window after its end a battle is settled. Once its vote IDs have expired too,
// and a majority has stored its result, it is retired from memory.
class Janitor : public Observer {
 public:
  explicit Janitor(Term& term);

  void on_change(const Staged& staged) override;

 private:
  // Times and serials.
  using Agenda = std::set<std::pair<Time, uint64_t>>;

  void sweep();
  void retire();
  Time expiry(const Staged& staged) const { return staged.final_at + term_.node.settings().keep_vote_ids; }
  // Calls `act` for the battles that are due and still in memory.
  void run_due(Agenda& agenda, const std::function<void(const Staged&)>& act);

  Term& term_;
  Agenda to_settle_;
  Agenda to_expire_;
  Time forget_at_;
  Timer timer_;
};

}  // namespace duelcast::stage
