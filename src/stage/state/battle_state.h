#pragma once

#include "contracts/messages/lane_report.h"
#include "stage/state/chronicle.h"
#include "stage/state/revisions.h"
#include "stage/state/roster.h"
#include "stage/state/steps.h"
#include "stage/state/usage_book.h"

namespace duelcast::stage {

// Raises each of `maxima` to its counterpart in `points`, and says whether any rose.
bool raise(std::vector<Points>& maxima, const std::vector<Points>& points);

// All that a shard replicates of one battle.
struct BattleState {
  Battle battle;
  Timeline timeline;
  // The most that each lane reported before the close.
  LanePoints maxima;
  // Cuts that have shown the result.
  uint32_t result_cuts = 0;
  // The platform asked for the end.
  bool ending = false;
  // Its place among the shard's results, once it is settled.
  uint64_t sequence = 0;
  // How many cuts have stopped the clock since its start.
  uint32_t stopped_cuts = 0;
  // At its newest cut while it was voting. Unlike the index, it also counts time without a leader.
  uint64_t age_ms = 0;
  // Empty before the first cut that gives it.
  std::optional<Roll> roll;
  std::vector<Outlet> outlets;
  // A lane has lost votes.
  bool lost = false;
  // A lane has refused votes for lack of room.
  bool capped = false;
  // See step::CloseVoting.
  bool forced = false;
  // The lanes that the final waits for: see step::DoubtCounts. Otherwise those that have not reported since
  // the battle ran in format 1, as one that format 1 has sealed counts whole.
  std::vector<LogId> unheard;
  // How many battles its shard had created before it.
  uint64_t rank = 0;
  // By lane: the Reign that counted the last point of its maxima. It may be shorter than the ballot.
  std::vector<uint32_t> reigns{};
  wire::Since<9> since9{};
  // The hosts who could win at the close. See note_contenders.
  std::optional<HostSet> contenders{};
  Revisions revisions{};
  // Empty once voting has closed.
  Roster roster{};
  // While its counts are in doubt, the hosts who were removed before any close that the log may have lost.
  HostSet removed_in_time = 0;
  // Those of a close that the log has lost, by a lane's seal.
  std::optional<HostSet> recalled_winners{};
  // Who has left the lobby and not been seated since, once anybody has.
  std::optional<HostSet> sat_out{};
  // Where the clock last began: at the creation, after the lobby, or for overtime.
  struct ClockStart {
    Index cut = 0;
    uint64_t age_ms = 0;
    // The voting time that was over by then.
    uint32_t spent_ms = 0;
  };
  ClockStart clock_start{};
  Chronicle chronicle{};
  // See Cut.
  std::vector<uint8_t> bars{};
  wire::Since<10> since10{};
  // See step::RunCommand.
  std::optional<std::vector<CellNumber>> told{};
  // Empty once it is settled.
  UsageBook usage{};
  // See step::RecallTime.
  uint32_t recalled_ms = 0;
  wire::Since<11> since11{};
  // By host number. It may be shorter than the hosts. See Seating.
  std::vector<SeatDevices> devices{};
  // See ShardBooks::roster_reports and step::DoubtCounts.
  uint64_t roster_reports_at_doubt = 0;
  bool closed_by_clock = false;
  wire::Since<12> since12{};
  // By lane: the most that it has reported, and the Reign of the last. See Withdrawals.
  std::map<LogId, std::pair<uint64_t, uint32_t>> withdrawals{};
  // See step::DoubtCounts. It holds until its lanes are heard.
  bool from_backup = false;
  // In place of `roster_reports_at_doubt`, for the lanes that were heard before a further doubt.
  std::map<LogId, uint64_t> roster_reports_by_lane{};

  uint64_t serial() const { return battle.ballot.poll.serial; }
  Duration period() const { return battle.spec.media.segment(); }
  // Cut 0 comes at the creation, and cut n no sooner than n periods less this. It spreads battles that are
  // created together over the period.
  Duration head_start() const;
  // How long after the newest cut voting closes, unless the clock stops first.
  Duration voting_left() const;
  // Its age at the close, if the clock never stopped.
  Duration scheduled_close() const;
  Duration age() const { return 1ms * static_cast<int64_t>(age_ms); }
  // Stops and missed cuts have not yet used up the time by which the close may be late.
  bool may_stop() const;

  // It has waited so long that its platform must have forgotten it.
  bool lobby_expired() const;
  // Whether what that tally cell knows under this battle's serial is of no other battle.
  bool owns_serial_in(CellNumber cell) const { return !told || std::ranges::count(*told, cell) > 0; }

  void cut(WallMs now, const step::MakeCut& step, const EntryRules& rules = {});
  // What a step of format 2 meant as the next cut.
  step::MakeCut as_in_format2(step::MakeCut step) const;
  void cut_in_format1(WallMs now, bool stale);
  // Null if it is not one of the battle's lanes, or its count is frozen.
  std::vector<Points>* open_maxima(const LogId& lane);
  void prefetch_maxima() const;
  // Says whether it has taken them. It takes none that could send a vote round in a circle.
  bool spill(const std::vector<Outlet>& more);
  // The first round of the lane that has no outlet.
  uint32_t round_of(const LogId& lane) const;
  // How a lane is sealed, by its place in the ballot.
  Standing standing(size_t lane) const;
  // Before the report raises the lane's maxima. The battle is lost if other votes have taken their place.
  void trace(const LogId& id, const LaneReport& report);
  // False if the lane has counted votes, or taken other withdrawals, without one that it has reported.
  bool take_withdrawals(const LogId& lane, const Withdrawals& reported, bool has_new_votes);
  // A lane that counts on is sealed only by a close that this log has lost, whose outcome then stands.
  void take_outcome(LaneReport::State state);
  // Call it around each command, so that none after the close changes who wins. A battle that closed before
  // format 9 gets its winners from its roster as it is at the first call.
  void note_contenders();
  // The clock may have closed it while its lanes were unheard, though they had been sealed before.
  void give_up_own_close();
  // The log has lost reports of voters, so it states no count. Says whether that makes a new version.
  bool give_up_voters();
  // See step::RecallClose. Removals since the log went back came after that close, unless the lanes knew
  // them.
  void recall(const step::RecallClose& close);
  // Whether the battle as created, its points and these removals lead to the winners of its close.
  bool lanes_imply_winners(HostSet barred) const;
  // Says whether it has, which needs a tie that further votes can break.
  bool begin_overtime();
  void finalize();

 private:
  // By the counts so far. Empty if it closed before format 9.
  std::optional<HostSet> winners_of_close() const;
  void fix_winners();
  // Its close was forced, or the clock has closed it without time that the log has forgotten.
  bool may_lack_timely_votes() const {
    const bool timed = closed_by_clock || battle.voter_count;
    return forced || (timed && !recalled_winners && battle.added_ms() < recalled_ms);
  }
  HostSet all_but(HostSet hosts) const { return (only_host(battle.hosts.size()) - 1) & ~hosts; }
  HostSet cannot_win() const;
  // The voting time from the clock's start, in whole periods.
  uint64_t voting_cuts() const;
  // For how many periods the clock has run before that cut.
  int64_t run_before(Index index) const {
    return static_cast<int64_t>(index - clock_start.cut - stopped_cuts);
  }
  void move_bars(const CutHeader& header);
  void run_clock(CutHeader& header, const step::MakeCut& step);
  CutHeader begin_cut(WallMs now);
  void finish_cut(CutHeader header, bool stale, const EntryRules& rules);
  std::vector<Points> sum() const;
};

}  // namespace duelcast::stage
