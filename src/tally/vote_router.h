#pragma once

#include "log/leaders.h"
#include "model/battle.h"
#include "model/vote.h"

namespace duelcast {

// An edge's way to the tally. It batches votes by lane, and sends them again when a leader changes.
class VoteRouter : public Part {
 public:
  // Gets one answer for each vote, in order.
  using Answered = std::function<void(std::span<const VoteAnswer>)>;

  VoteRouter(Node& node, Leaders& leaders);

  // The caller has checked the hosts. `answered` is called once, never before this returns. A vote that no
  // lane has answered in about a second, or that finds the queue full, gets Verdict::retry.
  void cast(const Ballot& ballot, std::span<const Vote> votes, Answered answered);
};

// A relay's part in voting: it merges the batches of many edges.
class VoteMerger : public Part {
 public:
  VoteMerger(Node& node, Leaders& leaders);
};

}  // namespace duelcast
