// How a stage member copies a ledger: from the sealed lanes, or from another member.
#pragma once

#include "contracts/model/gift.h"

namespace duelcast {

struct AskGifts {
  static constexpr uint16_t kType = 330;
  // In one answer, which then takes 86 KB.
  static constexpr size_t kMost = 4096;

  uint64_t request = 0;
  BattleId battle;
  VoteId from;
  // Only for a lane.
  LogId lane;
  // A member goes only by its serial.
  Poll poll;
  uint32_t limit = kMost;
  // Only for a member. See LedgerPart.
  WallMs closed_ms = 0;
};

struct GiftsSent {
  static constexpr uint16_t kType = 331;
  uint64_t request = 0;
  BattleId battle;
  // Empty if the sender cannot give it now.
  std::optional<GiftPage> page;
  // The lane has lost or dropped the IDs, or the member's store lacks the ledger.
  bool gone = false;
};

}  // namespace duelcast
