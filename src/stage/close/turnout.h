#pragma once

#include "stage/term.h"

namespace duelcast::stage {

// Keeps in the log about how many voters a battle has, since a restart of the whole cell wipes out the
// census. The next leader then knows whether most of them have yet to be heard of.
//
// Staged::socket_voters has those on sockets. Staged::voters has the HLS players too, and is rounded down to
// a power of two, since a player leaves without a word.
class Turnout {
 public:
  Turnout(Term& term, const Staged& staged) : term_(term), staged_(staged) {}

  // `closing`: the calls have begun. `waiting`: the close waits for voters.
  void note(Time created, bool closing, bool waiting);
  // Both take how many voters the marks show connected. `polled`: they show a request for a playlist in this
  // term.
  bool misses_most(uint32_t connected, bool polled) const;
  // Of those on sockets that the last leader knew of.
  uint32_t absent(uint32_t connected) const;

 private:
  struct Count {
    // As last proposed.
    uint32_t noted = 0;
    // Most of those that the last leader knew of have yet to be heard of.
    bool forgotten = noted > 0;
  };

  bool misses_most_sockets(uint32_t connected) const;
  // Players do not show their tokens again, so any request for a playlist stands for them all.
  bool misses_most_of_all(uint32_t connected, bool polled) const;
  uint32_t present(bool with_players) const;

  Term& term_;
  const Staged& staged_;
  Time began_ = term_.node.now();
  // As last proposed.
  uint64_t counted_ms_ = staged_.counted_ms;
  // The battle's age when the inherited count was last kept up.
  uint64_t inherited_ms_ = counted_ms_ != 0 ? counted_ms_ : staged_.age_ms;
  // The whole cell has restarted since then.
  bool restarted_ = counted_ms_ != 0 || !staged_.is_dated(began_);
  uint32_t inherited_ = staged_.socket_voters;
  // The most that this leader has known of at once, while most were forgotten.
  uint32_t peak_ = 0;
  Count sockets_{inherited_};
  Count all_{staged_.voters};
};

}  // namespace duelcast::stage
