// What release 0.4.0 stored, where it differs from format 3. These copies never change.
#pragma once

#include "contracts/frozen/format3.h"

namespace duelcast::frozen::format4 {

using format1::BattleId;
using format1::HostSpec;
using format1::LogId;
using format1::Media;
using format1::Points;
using format1::Poll;

// Opens a row of the result store, before its Battle.
inline constexpr std::pair<uint32_t, uint8_t> kRowHead{0, 4};

struct BattleSpec {
  format1::BattleSpec base;
  std::vector<std::string> rooms;
};
struct Host {
  format1::Host base;
  bool muted = false;
};
struct Ballot {
  format1::Ballot base;
  uint32_t added = 0;
};
struct FormerName {
  uint8_t host = 0;
  uint64_t until = 0;
  std::string name;
};
struct OnAir {
  uint8_t feeding = 0;
  uint64_t countdown = 0;
  bool clock_stopped = false;
};
struct Battle {
  BattleId id;
  uint64_t version = 0;
  BattleSpec spec;
  Ballot ballot;
  std::vector<Host> hosts;
  uint8_t seats_used = 0;
  uint8_t phase = 0;
  bool taken_down = false;
  std::optional<uint64_t> newest;
  uint8_t outcome = 0;
  std::vector<Points> points;
  uint64_t created_ms = 0;
  uint64_t closed_ms = 0;
  std::optional<BattleId> next;
  uint64_t request_hash = 0;
  uint32_t keep_ids_ms = 0;
  uint8_t ledger = 0;
  std::vector<FormerName> former_names;
  OnAir on_air;
};

// A row of the store's gifts is the byte 4 and a page.

struct Gift {
  format1::VoteId id;
  uint8_t host = 0;
  uint32_t points = 0;
};
struct GiftPage {
  format1::VoteId from;
  std::vector<Gift> gifts;
  std::optional<format1::VoteId> next;
};

// A shard's steps.

struct Create {
  BattleSpec spec;
  uint64_t request_hash = 0;
};
struct SeatHost {
  HostSpec host;
  bool renames = false;
};
struct MuteHost {
  std::string host;
  bool muted = false;
};
struct Run {
  uint64_t request = 0;
  BattleId battle;
  std::variant<Create, format1::Read, SeatHost, format1::UnseatHost, format1::BlankHost, format1::Close,
               format1::End, format1::TakeDown, format1::NameNext, MuteHost>
      command;
  uint64_t searched = 0;
  std::vector<LogId> lanes;
  uint64_t key = 0;
  uint32_t window = 0;
  uint32_t keep_ids_ms = 0;
};
struct Roll {
  std::vector<uint32_t> watchers;
  uint64_t lost_ms = 0;
};
struct MakeCut {
  uint64_t serial = 0;
  bool stale = false;
  uint8_t skips = 0;
  bool stopped = false;
  uint64_t age_ms = 0;
  std::optional<Roll> roll;
};
struct CloseVoting {
  uint64_t serial = 0;
  bool forced = false;
};
struct DecideLedger {
  uint64_t serial = 0;
  uint8_t ledger = 0;
};
struct DropResults {
  uint64_t before = 0;
};
struct Outlet {
  LogId from;
  std::vector<LogId> to;
};
struct SpillLanes {
  uint64_t serial = 0;
  std::vector<Outlet> outlets;
};
using Step = std::variant<Run, format1::OpenFeed, format2::TakeChunk, MakeCut, format1::Count, CloseVoting,
                          format2::Finalize, format1::Notified, format1::Settle, format1::Retire,
                          format2::LoseChunk, DecideLedger, DropResults, SpillLanes>;

// A shard's snapshot.

struct ShardBooks {
  format1::ShardBooks base;
  uint64_t dropped_before = 0;
};
struct KeptCut {
  format1::KeptCut base;
  uint8_t muted = 0;
  uint64_t removed = 0;
};
struct Timeline {
  uint32_t window = 0;
  std::array<format1::SeatQueue, 6> seats;
  std::map<uint64_t, KeptCut> cuts;
  uint64_t last_chunk = 0;
  std::map<uint64_t, format2::Digest> chunks;
};
struct BattleState {
  Battle battle;
  Timeline timeline;
  std::vector<std::vector<Points>> maxima;
  uint32_t result_cuts = 0;
  bool ending = false;
  uint64_t sequence = 0;
  uint32_t stopped_cuts = 0;
  uint64_t age_ms = 0;
  std::optional<Roll> roll;
  std::vector<Outlet> outlets;
  bool lost = false;
  bool capped = false;
  bool forced = false;
  std::vector<LogId> unheard;
};

inline constexpr uint8_t kReels = 128 + 4;
struct BareCut {
  format2::BareCut base;
  uint64_t removed = 0;
};
struct Reel {
  // Its pages hold this format's cuts.
  format2::Reel base;
  std::vector<FormerName> former_names;
};

// A lane's entry is the format, this head, and votes as in format 1.

struct Standing {
  format2::Standing base;
  bool capped = false;
};
struct Bar {
  Poll poll;
  uint32_t hosts = 0;
};
struct Spill {
  Poll poll;
  std::vector<LogId> to;
  uint64_t key = 0;
};
struct LaneHead {
  uint32_t share = 0;
  std::vector<Standing> seal;
  std::vector<Standing> audit;
  std::vector<Poll> expire;
  std::vector<Poll> forget_below;
  std::vector<Bar> bar;
  std::vector<Poll> abandon;
  std::vector<Spill> spill;
  uint32_t pause_battle = 0;
  uint32_t pause_lane = 0;
};

struct SavedBox {
  format3::SavedBox base;
  uint32_t barred = 0;
  std::optional<Spill> spill;
};
struct SavedLane {
  std::map<LogId, uint64_t> marks;
  std::vector<SavedBox> battles;
};

}  // namespace duelcast::frozen::format4
