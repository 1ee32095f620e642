#pragma once

#include "stage/term.h"

namespace duelcast::stage {

// Brings a shard whose log has gone back, by a restore or an accepted loss, into line with its stored
// results.
class Rewind {
 public:
  explicit Rewind(Term& term);

 private:
  void look();

  Term& term_;
  Timer timer_;
};

}  // namespace duelcast::stage
