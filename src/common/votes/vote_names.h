// The IDs under which the tally knows a battle's free votes. A gift keeps its own, so gift lists need no
// translation. Every release must give the same names, or a retry could count twice.
// See journal/vote-names.md.
#pragma once

#include "base/hash.h"
#include "contracts/model/battle.h"
#include "contracts/model/vote.h"

namespace duelcast {

// No client knows the ballot's key, so none can give a free vote the name of a gift.
inline VoteId name_in(const Ballot& ballot, const Vote& vote) {
  if (!ballot.kinds_apart || vote.gift != 0 || vote.limited()) return vote.id;
  return {vote.id.low, vote.id.high ^ mix64(ballot.key, 1)};
}

// A free vote in a battle that allows each person so many. Its name holds the person, whose lane counts them.
inline Vote limited_vote(const Ballot& ballot, const Vote& vote, uint64_t person, uint16_t quota) {
  const uint64_t id = hash64({reinterpret_cast<const char*>(&vote.id), sizeof vote.id}, ballot.key);
  return {.id = {mix64(ballot.key, person), id}, .host = vote.host, .quota = quota};
}

}  // namespace duelcast
