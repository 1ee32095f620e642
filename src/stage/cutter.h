#pragma once

#include "stage/scorer.h"

namespace duelcast::stage {

// A leader's clock: it proposes each battle's cuts and the close of its voting.
//
// A battle has a slot in every period. A late cut is made at once, and the slots that it overran stay empty,
// so the cadence neither drifts nor builds a backlog, and the timeline never runs ahead of real time.
//
// A cut names only chunks that the leader holds. A new leader first looks for those that it lacks.
//
// A cut stops the countdown if the battle cannot take votes, or if anything has broken the grace since the
// last cut, a change of leader included. The close comes once the grace has run unbroken, and Pulse has proof
// up to its end.
class Cutter : public Observer {
 public:
  Cutter(Term& term, Scorer& scorer);

  void on_change(const Staged& staged) override;
  void on_cut(const Staged& staged) override;
  void on_chunk(const Staged& staged, Seat seat) override;

 private:
  struct Clock {
    Clock(Cutter& cutter, const Staged& staged);

    Time slot;
    Timer cut;
    Timer close;
    // The next cut must stop the clock.
    bool interrupted;
    // By seat: when the newest chunk came, and for how many cuts in a row one was to spare.
    std::array<Time, kSeats> arrived{};
    std::array<uint8_t, kSeats> spare{};
  };

  void schedule(const Staged& staged, Clock& clock);
  void propose_cut(const Staged& staged, Clock& clock);
  // Drops the lost chunks among those that the next cut could name. False while one is still sought.
  bool secure_chunks(const Staged& staged);
  void try_close(const Staged& staged, Clock& clock);
  uint8_t pick_skips(const Staged& staged, Clock& clock) const;

  Term& term_;
  Scorer& scorer_;
  // The battles that have not ended, by serial.
  std::map<uint64_t, Clock> clocks_;
  uint64_t& cuts_;
  uint64_t& missed_;
  uint64_t& held_;
  uint64_t& stale_;
  uint64_t& stopped_;
};

}  // namespace duelcast::stage
