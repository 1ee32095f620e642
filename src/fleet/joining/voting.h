// How an edition is decided: by one round of Paxos among the keepers that the edition before it names.
//
// A keeper that has restarted cannot tell whether its disk is old. So a majority counts only keepers whose
// present life that edition names, and which therefore remember every vote on the next one. Without such a
// majority, all keepers must take part. That is safe while most of their disks are whole.
#pragma once

#include "fleet/joining/exchange.h"

namespace duelcast::joining {

// `present` has each machine once.
bool is_quorum(const Edition& edition, std::span<const Seat> present);

// A keeper's side. Gives its vote after the call's proposal, or none if it cannot vote on that.
std::optional<Vote> cast_vote(Exchange& exchange, Vote& vote, const Call& call);

// The side of a keeper or command that has a change to make.
class Proposer {
 public:
  explicit Proposer(Exchange& exchange) : exchange_(exchange), life_(exchange.life()) {}

  // Calls `done` once, with whether that diff has been decided. If it has not, it still may be, unless the
  // exchange has a later edition. The diff must follow the present one.
  void propose(Diff diff, std::vector<Peer> keepers, std::function<void(bool decided)> done);

 private:
  struct Round;

  void ask(const std::shared_ptr<Round>& round);
  void count(const std::shared_ptr<Round>& round, const Result<Answer>& answer);

  Exchange& exchange_;
  // Its ballots stay its own when it goes on under another run's life.
  Life life_;
  uint64_t highest_round_ = 0;
};

}  // namespace duelcast::joining
