#pragma once

#include "stage/close/voting_clock.h"
#include "stage/cuts/chunk_slack.h"
#include "stage/lanes/scorer.h"

namespace duelcast::stage {

// A leader's clock: it proposes each battle's cuts.
//
// A battle has a slot in every period. A late cut is made at once, and the slots that it overran stay empty,
// so the cadence neither drifts nor builds a backlog, and the timeline never runs ahead of real time.
// A new leader keeps the slots, since the countdown would lose any time by which they moved.
//
// A cut names only chunks that the leader holds. A new leader first looks for those that it lacks.
class Cutter : public Observer {
 public:
  struct Uses {
    ChunkStore& chunks;
    Outbox<RosterReplies>& rosters;
    Outbox<FeedReplies>& feeds;
    VotingClock::Uses clocks;
  };

  Cutter(Term& term, const Uses& uses, Scorer& scorer, const Watchers& watchers, const CutServer& server);

  void take(const CallPost::Address& from, const calls::Mark& mark);
  void take(const roster::Report& report);
  std::vector<Awaited> close_awaits(const BattleId& id);

  void on_change(const Staged& staged) override;
  void on_reported(const roster::Reported& reported) override;
  void on_cut(const Staged& staged) override;
  void on_chunk(const Staged& staged, Seat seat) override;

 private:
  struct Clock {
    Clock(Cutter& cutter, const Staged& staged);

    Time slot;
    Timer cut;
    // Empty once voting has closed.
    std::optional<VotingClock> voting;
    // By seat: when the newest chunk came, and for how many cuts in a row one was to spare.
    std::array<Time, kSeats> arrived{};
    std::array<uint8_t, kSeats> spare{};
    std::array<ChunkSlack, kSeats> slack;
  };

  // Null unless the battle is voting.
  VotingClock* voting_clock(const BattleId& id);
  void propose_cut(const Staged& staged, Clock& clock);
  // Drops the lost chunks among those that the next cut could name. False while one is still sought.
  bool secure_chunks(const Staged& staged);
  void bench_slow_seats(const Staged& staged);
  uint8_t pick_skips(const Staged& staged, Clock& clock) const;

  Term& term_;
  Uses uses_;
  Scorer& scorer_;
  const Watchers& watchers_;
  const CutServer& server_;
  // The battles that have not ended, by serial.
  std::map<uint64_t, Clock> clocks_;
  uint64_t& cuts_;
  uint64_t& missed_;
  uint64_t& held_;
  uint64_t& stale_;
  uint64_t& stopped_;
  uint64_t& benched_;
};

}  // namespace duelcast::stage
