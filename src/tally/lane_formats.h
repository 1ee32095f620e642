// What a lane's log and snapshots hold. These types read formats 5, 6 and those from 9 on, and
// src/contracts/frozen has the earlier ones.
#pragma once

#include <absl/container/btree_map.h>

#include <map>

#include "contracts/messages/lane_report.h"
#include "contracts/model/vote.h"
#include "runtime/node/world.h"

namespace duelcast::tally {

// The position of a seal in format 1, where the stage took whatever the lane then had.
inline constexpr uint64_t kWhereItStands = UINT64_MAX;

// The share in formats 1 and 2 when the leader had no room: new IDs were told to retry, and capped no battle.
inline constexpr uint32_t kNoShare = 0;

// New IDs are told to retry once their battle, or the whole lane, has so many. The battle's stage then spills
// or caps it.
struct Pause {
  uint32_t battle = UINT32_MAX;
  uint32_t lane = UINT32_MAX;
  // In place of `battle`, for those that are near their share of the cell.
  std::map<Poll, uint32_t> large{};

  uint32_t of(const Poll& poll) const {
    const auto found = large.find(poll);
    return found != large.end() ? found->second : battle;
  }
};

// An entry is the format, this head, and then one vote batch to its end. The votes are applied first.
struct EntryHead {
  // Only before format 4: a battle that wanted more IDs in this lane was capped. Now its stage decides that.
  uint32_t share = UINT32_MAX;
  LaneOrders orders{};
  Pause pause{};
  // Of its votes. See Spill.
  uint32_t round = 0;
  // Of its leader, or 0 before format 5.
  uint32_t reign = 0;
  wire::Since<9> since9{};
  WallMs wall_ms = 0;
  wire::Since<11> since11{};
  // When its leader made it.
  Boot boot{};
  wire::Since<12> since12{};
  // By shard, those that have changed. See Obeyed.
  std::map<LogId, uint64_t> roster_reports{};
  // The lane has been elected by all from copies of its folders.
  bool from_backup = false;
};

// A battle's gifts counted then, from its ID with this number on.
struct GiftTime {
  uint64_t from = 0;
  WallMs wall_ms = 0;
};

// Of a vote that was refused on an objection.
struct Refused {
  VoteId id;
  HostNumber host = 0;
  Objection objection = Objection::none;
  uint32_t sender = 0;
};

// A snapshot's first piece is the format and this. The others are the ID records of these battles, in order.
// All formats read those with IdSet::insert_records, so a record may gain tag bits but not change.
struct SavedLane {
  struct Box {
    Poll poll;
    // From format 6, its upper four bits are the flags of the seal.
    uint8_t status = 0;
    std::vector<Points> points;
    uint64_t pieces = 0;
    bool full = false;
    uint32_t barred = 0;
    // By round.
    std::vector<Spill> spills{};
    std::vector<Reign> reigns{};
    wire::Since<9> since9{};
    std::optional<HostSet> winners{};
    std::vector<GiftTime> gift_times{};
    wire::Since<10> since10{};
    Ending ending{};
    uint32_t added_ms = 0;
    std::vector<Refused> refused{};
  };
  absl::btree_map<LogId, uint64_t> marks;
  std::vector<Box> battles;
  wire::Since<12> since12{};
  std::map<LogId, uint64_t> roster_reports{};
  std::map<Poll, Withdrawals> withdrawals{};
  // Once it has come from a backup: the shards that have given it a lease since, and so have heard of that.
  std::optional<std::vector<LogId>> heard_since_backup{};
  // When it last did.
  WallMs restored_ms = 0;
};

}  // namespace duelcast::tally
