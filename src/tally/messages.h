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
  std::vector<LogId> shards;
};
// Asks any replica for all its counts of lanes whose leader is silent.
struct Recount {
  static constexpr uint16_t kType = 311;
  std::vector<LogNumber> lanes;
};
struct Counts {
  static constexpr uint16_t kType = 312;
  struct Group {
    LogId shard;
    LogId lane;
    std::vector<LaneReport> reports;
  };
  // Unless it is 0, answers to voters wait for a Confirm with this number.
  uint64_t round = 0;
  // The lanes that the sender leads, and whose counts are current with this message.
  std::vector<LogId> leading;
  std::vector<Group> groups;
};
struct Confirm {
  static constexpr uint16_t kType = 313;
  uint64_t round = 0;
};
// From a stage node to a lane's leader.
struct Orders {
  static constexpr uint16_t kType = 314;
  LogId lane;
  LaneOrders orders;
};

}  // namespace duelcast::tally
