#pragma once

#include "edge/battles.h"
#include "edge/session.h"
#include "tally/vote_router.h"

namespace duelcast {

// Checks an edge's votes against their battles, and passes them to the tally.
class Voting {
 public:
  Voting(Node& node, Leaders& leaders, Battles& battles) : battles_(battles), router_(node, leaders) {}

  // `grant` is null for the platform. `answered` may be called before this returns.
  void cast(const BattleId& id, const Grant* grant, std::span<const Vote> votes,
            VoteRouter::Answered answered);

 private:
  void cast_in(const Battle& battle, const Grant* grant, std::span<const Vote> votes,
               VoteRouter::Answered answered);

  Battles& battles_;
  VoteRouter router_;
};

}  // namespace duelcast
