#pragma once

#include "contracts/model/battle.h"

namespace duelcast {

// What a checked token allows: one battle, or every battle that a room is in.
struct Grant {
  std::optional<BattleId> battle;
  std::string room;
  // Host tokens only: the platform's ID of the host.
  std::string host;
  // Tells one token from another, for the limits that all its connections share.
  uint64_t token = 0;

  bool opens(const Battle& candidate) const {
    if (battle) return *battle == candidate.id;
    for (const Host& member : candidate.hosts) {
      if (!room.empty() && member.spec.room == room) return true;
    }
    return false;
  }
};

}  // namespace duelcast
