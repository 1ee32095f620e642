#pragma once

#include "stage/term.h"

namespace duelcast::stage {

// Begins a shard's next era after an election by all. If its log has gone back, by a restore or an accepted
// loss, it first brings it into line with the stored results.
class Rewind {
 public:
  struct Uses {
    Replica& replica;
    Archive& archive;
  };

  Rewind(Term& term, const Uses& uses);

 private:
  void look();
  void name_finals(const ResultsMark& mark, uint64_t after);
  void skip_to(const ResultsMark& mark);
  void begin_era();

  Term& term_;
  Uses uses_;
  step::PostAgain again_;
  Timer timer_;
};

}  // namespace duelcast::stage
