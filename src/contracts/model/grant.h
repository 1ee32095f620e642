#pragma once

#include <limits>

#include "base/hash.h"
#include "base/time.h"
#include "contracts/model/battle.h"

namespace duelcast {

// Stands for a `sub`, and is never 0. It is stored, so every release must give the same.
inline uint64_t person_of(std::string_view sub) { return std::max<uint64_t>(hash64(sub), 1); }

// What a checked token allows: one battle, or every battle that a room is in. A removed host's opens none,
// nor does a banned viewer's.
struct Grant {
  std::optional<BattleId> battle;
  std::string room;
  // Host tokens only: the platform's ID of the host.
  std::string host;
  // Tells one token from another, for the limits that all its connections share.
  uint64_t token = 0;
  // A connection may go on watching after this, but not voting.
  WallMs expires = std::numeric_limits<WallMs>::max();
  bool only_watches = false;
  // The fingerprint of the key that signed it.
  uint64_t key = 0;
  // Stands for the `sub` of a viewer, which a renewal keeps. 0 if it has none.
  uint64_t subject = 0;
  // The same with or without a `jti`. Limits on free votes and bans go by it.
  uint64_t person = 0;
  // As the token has it, for the log of runs.
  std::string sub{};
  // Over HTTP: stands for the request's `visit`, or is 0.
  uint64_t visit = 0;

  bool banned_in(const Battle& candidate) const { return candidate.bans(person) && host.empty(); }
  bool opens(const Battle& candidate) const {
    if (banned_in(candidate)) return false;
    const auto removed = [this](const Host& member) { return member.removed && member.spec.id == host; };
    if (!host.empty() && std::ranges::any_of(candidate.hosts, removed)) return false;
    if (battle) return *battle == candidate.id;
    for (const Host& member : candidate.hosts) {
      if (!room.empty() && member.spec.room == room) return true;
    }
    return std::ranges::count(candidate.spec.rooms, room) > 0;
  }
  bool votes_in(const Battle& candidate) const { return !only_watches && opens(candidate); }
};

// What a viewer's open socket needs of the keys in force.
class TokenChecker {
 public:
  virtual ~TokenChecker() = default;
  // Throws Refusal.
  virtual Grant check_viewer(std::string_view token) const = 0;
  virtual bool holds(uint64_t key) const = 0;
};

}  // namespace duelcast
