// What a battle makes of one sender's votes.
//
// A vote has one verdict, however many copies of it are under way. So an edge refuses a vote by itself only
// if no copy of it can count, or can have counted. Any other goes to its lane, with an objection if need be.
#pragma once

#include <variant>

#include "contracts/model/grant.h"
#include "contracts/model/vote.h"

namespace duelcast {

// For a host whom the battle lacks it is the next guest's, or kNoHost if nobody can have that ID.
HostNumber host_number(const Battle& battle, const std::string& host_id);
// The token is for a room that the battle did not have at its creation.
bool is_guests_room(const Battle& battle, const Grant& grant);

// The platform's word that no copy of this gift may count from now on. Its lane stores that as a refusal,
// unless the gift has counted.
inline Vote withdrawal_of(const VoteId& gift) {
  return {.id = gift, .gift = 1, .objection = Objection::not_allowed};
}
inline bool is_withdrawal(const Vote& vote) {
  return vote.gift != 0 && vote.objection == Objection::not_allowed;
}

class VoteRules {
 public:
  // `grant` is null for the platform.
  VoteRules(const Battle& battle, const Grant* grant);

  // Its token's room is not in the battle.
  bool is_stranger() const { return objection_ == Objection::other_room; }
  // The edge answers all this sender's votes `forbidden`.
  bool shuts_out() const;
  // `judge` would give each as it is.
  bool pass_unchanged(std::span<const Vote> votes) const;
  // The vote as its lane must get it, or the edge's own answer.
  std::variant<Vote, Verdict> judge(Vote vote) const;

 private:
  uint32_t sender() const;

  const Battle& battle_;
  const Grant* grant_;
  // To the sender, whatever it votes for.
  Objection objection_ = Objection::none;
  bool guests_room_ = false;
};

}  // namespace duelcast
