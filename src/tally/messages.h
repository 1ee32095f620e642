// What the tally says to other nodes. A changed format takes a new type number.
#pragma once

#include "model/vote.h"
#include "tally/lane_report.h"

namespace duelcast::tally {

// From an edge or a relay, to a relay or a lane's leader.
struct Votes {
  static constexpr uint16_t kType = 300;
  uint64_t request = 0;
  LogId lane;
  // See vote_batch.h.
  Bytes batch;
  // It has no vote that was cast alone, so it is refused first.
  bool bulk = false;
};
struct Answers {
  static constexpr uint16_t kType = 301;
  uint64_t request = 0;
  // One for each vote. None means that this node could not have them decided, so another should be asked.
  std::vector<VoteAnswer> answers;
};

// From a stage node to every tally node. It replaces the sender's last, and brings all counts of the shards
// that are new in it.
struct Watch {
  static constexpr uint16_t kType = 310;
  // Higher than the sender's last.
  uint64_t number = 0;
  std::vector<LogId> shards;
};
// Asks any replica for all its counts of lanes whose leader is silent.
struct Recount {
  static constexpr uint16_t kType = 311;
  std::vector<LogNumber> lanes;
};
// One shard's counts in one lane, up to an entry of the lane's log.
struct Reach {
  LogId shard;
  LogId lane;
  uint64_t index = 0;
};
struct Counts {
  static constexpr uint16_t kType = 312;
  struct Group {
    // With the groups before it, since the shard was first watched.
    Reach reach;
    // See for_each_report.
    Bytes reports;
  };
  // The number of the last Watch that the sender has taken.
  uint64_t watch = 0;
  // Many votes wait for these counts to be confirmed.
  bool urgent = false;
  // The lanes that the sender leads, and whose counts are current with this message.
  std::vector<LogId> leading;
  std::vector<Group> groups;
};
// The shards have committed these counts.
struct Confirm {
  static constexpr uint16_t kType = 313;
  std::vector<Reach> reaches;
};
// From a stage node to a lane's leader.
struct Orders {
  static constexpr uint16_t kType = 314;
  LogId lane;
  LaneOrders orders;
};

}  // namespace duelcast::tally
