// How a stage member copies a ledger: from the leaders of the sealed lanes, or from another member.
#pragma once

#include "contracts/messages/lane_report.h"
#include "contracts/model/gift.h"

namespace duelcast {

struct AskGifts {
  static constexpr uint16_t kType = 330;
  // In one answer, which then takes 86 KB.
  static constexpr size_t kMost = 4096;

  uint64_t request = 0;
  BattleId battle;
  VoteId from;
  // Only for a lane. One that has missed its seal takes this for it.
  LogId lane;
  Standing seal;
};

struct GiftsSent {
  static constexpr uint16_t kType = 331;
  uint64_t request = 0;
  BattleId battle;
  // Empty if the sender cannot give it now.
  std::optional<GiftPage> page;
  // The lane has lost or dropped the IDs.
  bool gone = false;
};

}  // namespace duelcast
