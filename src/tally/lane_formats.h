// What a lane's log and snapshots hold. Earlier formats are in src/contracts/frozen.
#pragma once

#include <absl/container/btree_map.h>

#include "contracts/messages/lane_report.h"

namespace duelcast::tally {

inline constexpr uint8_t kFormat = 4;

// The position of a seal in format 1, where the stage took whatever the lane then had.
inline constexpr uint64_t kWhereItStands = UINT64_MAX;

// The share when the leader has no room at all: new IDs are told to retry, and cap no battle.
inline constexpr uint32_t kNoShare = 0;

// An entry is the format, this head, and then one vote batch to its end. The votes are applied first.
struct EntryHead {
  // How many IDs one battle may hold in this lane. It is in the entry so that all replicas decide alike. Only
  // format 3 capped battles by it: now their stages do.
  uint32_t share = UINT32_MAX;
  LaneOrders orders;
};

// A snapshot's first piece is the format and this. The others are the ID records of these battles, in order.
// All formats read those with IdSet::insert_records, so a record may gain tag bits but not change.
struct SavedLane {
  struct Box {
    Poll poll;
    uint8_t status = 0;
    std::vector<Points> points;
    uint64_t pieces = 0;
    bool full = false;
    uint32_t barred = 0;
    std::optional<Spill> spill{};
  };
  absl::btree_map<LogId, uint64_t> marks;
  std::vector<Box> battles;
};

}  // namespace duelcast::tally
