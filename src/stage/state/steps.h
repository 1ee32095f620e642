// What a shard's log holds. An entry is its format, the leader's wall time and a list of steps.
// These types read the formats from 5 on, and src/contracts/frozen has the earlier ones.
#pragma once

#include "contracts/messages/clocks.h"
#include "contracts/messages/commands.h"
#include "contracts/messages/lane_report.h"
#include "contracts/messages/roster.h"
#include "stage/state/eras.h"
#include "stage/state/final_name.h"
#include "stage/state/timeline.h"

namespace duelcast::stage {

// By lane of the ballot, and then by host number.
using LanePoints = std::vector<std::vector<Points>>;

// What a battle's next leader needs to go on with its close.
struct Roll {
  std::vector<NodeId> watchers;
  // The battle's age at its last loss or wait for voters, or 0.
  uint64_t lost_ms = 0;
  // When its age was 0, by the wall clocks of most members. 0 if they never agreed.
  WallMs born_ms = 0;
  wire::Since<11> since11{};
  // The same moment on the boot clocks of some machines.
  std::vector<BootMoment> born{};

  bool operator==(const Roll&) const = default;
};

// Where a lane that takes no new ID of a battle forwards them. See Spill.
struct Outlet {
  LogId from;
  std::vector<LogId> to;
  // How many outlets `from`, and each of `to`, had before this one.
  uint32_t round = 0;
  uint32_t to_round = 0;
};

namespace step {

struct RunCommand {
  // The leader's own name for whoever waits for the answer.
  uint64_t request = 0;
  BattleId battle;
  command::Command command;
  // The battle is not among the stored results up to this sequence.
  uint64_t searched = 0;
  // For Create: what the leader picked.
  std::vector<LogId> lanes;
  uint64_t key = 0;
  uint32_t window = 0;
  uint32_t keep_ids_ms = 0;
  // The cell of those lanes has no leader.
  bool clock_stopped = false;
  wire::Since<9> since9{};
  // See Ask.
  std::optional<command::Tag> seen{};
  // A random number that the leader keeps for its term. See Revisions.
  uint64_t leader = 0;
  // See Ask.
  std::optional<command::Legacy> passed{};
  wire::Since<10> since10{};
  // For Create, if the log may ever have gone back: the tally cells that have told of their serials. In any
  // other, the new battle's may be that of a battle which the log has lost.
  std::optional<std::vector<CellNumber>> told{};
  // See Ask.
  bool reserved = false;
};
// A majority of the members has the chunk in memory.
struct TakeChunk {
  OpenFeed source;
  uint64_t sequence = 0;
  Digest digest;
  wire::Since<11> since11{};
  ChunkLink link{};
  Liftings after{};
};
// No member has the chunk any more, so no further cut may name it.
struct LoseChunk {
  uint64_t serial = 0;
  ChunkNumber chunk = 0;
  wire::Since<12> since12{};
  // See Loss.
  Seat seat = 0;
  ChunkNumber sound = UINT64_MAX;
};
struct MakeCut {
  uint64_t serial = 0;
  bool stale = false;
  // One bit for each seat that drops its older chunk first.
  uint8_t skips = 0;
  // The battle cannot take votes, so its countdown stands still.
  bool stopped = false;
  // While it is voting: the time since its creation.
  uint64_t age_ms = 0;
  // Only if it has changed.
  std::optional<Roll> roll{};
  wire::Since<10> since10{};
  // Once voting has closed: the time by the cell's latest clock. See Reel.
  WallMs latest_ms = 0;
};
// A cut after a gap that its entry's wall time would hide from viewers, since that clock is behind the one of
// the cut before.
struct MakeDatedCut {
  MakeCut cut;
  WallMs cut_ms = 0;
};
// Raises one lane's maxima, in the battles that have not closed.
struct Count {
  LogId lane;
  // See for_each_report.
  Bytes reports;
  wire::Since<12> since12{};
  WithdrawalsOf withdrawals{};
};
// Adds the lanes that the battle lacks.
struct SpillLanes {
  uint64_t serial = 0;
  std::vector<Outlet> outlets;
};
struct CloseVoting {
  uint64_t serial = 0;
  // Time ran out while timely votes could still be on their way.
  bool forced = false;
  wire::Since<9> since9{};
  // The battle's age at zero.
  int32_t zero_ms = 0;
  // A tie begins overtime instead, if the battle has any.
  bool may_go_on = false;
  wire::Since<10> since10{};
  // It is not the clock's: a lane was sealed by a close that this log has lost.
  bool recalled = false;
};
// Publishes the counts that the close has frozen.
struct Finalize {
  uint64_t serial = 0;
  bool notify = false;
};
// Only from format 1, where the final was what the lanes had when they were sealed.
struct FinalizeSealed {
  uint64_t serial = 0;
  LanePoints sealed;
  bool lost = false;
  bool notify = false;
};
struct Notified {
  uint64_t serial = 0;
  wire::Since<9> since9{};
  // By the cell's latest clock.
  WallMs taken_ms = 0;
};
// A majority has stored the battle's ledger, or none ever can. The lanes keep its IDs until then.
struct DecideLedger {
  uint64_t serial = 0;
  Ledger ledger = Ledger::stored;
};
// Up to format 8, in a cell's first shard and for all its results: those that are kept from before this time
// may go.
struct DropResults {
  WallMs before = 0;
};
// Drops an ended battle's cuts. Unless it awaits its ledger it never changes again, so every replica stores
// it.
struct Settle {
  uint64_t serial = 0;
};
// Forgets the settled battles up to this sequence, which a majority has stored.
struct Retire {
  uint64_t sequence = 0;
};
// The log has gone back, as a store has results up to this sequence. It goes on from there. Its battles that
// are `stored` take that result. Others may have had votes, removals or a final that nobody knows of any
// more.
struct SkipResults {
  uint64_t sequence = 0;
  std::vector<Battle> stored;
  bool notify = false;
};
// Before SkipResults: those results, of whose battles the log may know nothing. Nobody knows whether the
// platform has taken them.
struct PostAgain {
  std::vector<FinalName> finals;
};
// See Eras.
struct BeginEra {
  Era era = 0;
};
// The log has gone back, and its clocks too: a lane knows battles below `next`. Those below `forgotten_below`
// may have ended in the time that was given up.
struct SkipSerials {
  uint64_t next = 0;
  uint64_t forgotten_below = 0;
  wire::Since<10> since10{};
  // The lane's. See RunCommand::told.
  CellNumber cell = 0;
};
// The log may have gone back, and so lack acknowledged votes of its voting battles. Each of their lanes
// counts on, even after a close, until it has been heard. The final waits for that.
struct DoubtCounts {
  wire::Since<11> since11{};
  // It was elected from backups, so the log may lack voters too.
  bool from_backup = false;
};
// The log has all that the lane had counted when this leader began.
struct HearLane {
  LogId lane;
  wire::Since<11> since11{};
  // See tally::Obeyed.
  uint64_t roster_reports = 0;
  wire::Since<12> since12{};
  bool from_backup = false;
  WallMs restored_ms = 0;
};
// These two are only from formats 7 and 8, and do nothing.
struct NoteVoters {
  uint64_t serial = 0;
  uint32_t voters = 0;
};
struct NoteSocketVoters {
  uint64_t serial = 0;
  uint32_t voters = 0;
  uint64_t counted_ms = 0;
};
// Drops the results up to this sequence, and ends the new time of those that were taken before that one. See
// Retention.
struct DropThrough {
  static constexpr Format kSince = 9;
  uint64_t sequence = 0;
  WallMs taken_before = 0;
  // By the cell's latest clock.
  WallMs now_ms = 0;
};
struct NoteRoster {
  static constexpr Format kSince = 9;
  roster::Report report;
  // The battle's age, and see Roster::Life::late.
  roster::When now;
  bool late = false;
};
// A lane was sealed by a close that this log has lost, and refused these hosts by then. See Bar.
struct RecallClose {
  static constexpr Format kSince = 9;
  uint64_t serial = 0;
  HostSet barred = 0;
  // See Standing.
  std::optional<HostSet> winners{};
  wire::Since<10> since10{};
  std::optional<HostNumber> forfeit{};
};
// Only in format 9. It has the sum of the reports since the leader's last.
struct NoteUsage {
  static constexpr Format kSince = 9;
  uint64_t serial = 0;
  Usage more;
};
struct SetEfforts {
  static constexpr Format kSince = 9;
  uint64_t serial = 0;
  Efforts efforts;
};
struct TakeUsage {
  static constexpr Format kSince = 10;
  Used report;
};
// A lane knows that the battle has had so much more time. See Bar.
struct RecallTime {
  static constexpr Format kSince = 10;
  uint64_t serial = 0;
  uint32_t added_ms = 0;
};
// That next needs no reserving any more. See Reserver.
struct Reserved {
  static constexpr Format kSince = 10;
  BattleId next;
};
// A mixer has found the seat's chunks too slow to decode, at that cut. See Bench.
struct BenchSeat {
  static constexpr Format kSince = 12;
  uint64_t serial = 0;
  Seat seat = 0;
  Index slow_at = 0;
};

}  // namespace step

using Step =
    std::variant<step::RunCommand, step::OpenFeed, step::TakeChunk, step::MakeCut, step::Count,
                 step::CloseVoting, step::Finalize, step::Notified, step::Settle, step::Retire,
                 step::LoseChunk, step::DecideLedger, step::DropResults, step::SpillLanes, step::SkipResults,
                 step::BeginEra, step::SkipSerials, step::DoubtCounts, step::HearLane, step::PostAgain,
                 step::NoteVoters, step::MakeDatedCut, step::NoteSocketVoters, step::DropThrough,
                 step::NoteRoster, step::RecallClose, step::NoteUsage, step::SetEfforts, step::TakeUsage,
                 step::RecallTime, step::Reserved, step::BenchSeat>;

}  // namespace duelcast::stage
