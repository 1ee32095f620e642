#pragma once

#include "edge/close/crowd.h"

namespace duelcast {

// The tokens at this edge that may vote, in each battle that is voting. See stage/state/roster.h.
class Voters : public Part {
 public:
  // A token in a battle.
  struct Voter {
    BattleId battle;
    roster::Name name = 0;
  };

  Voters(Node& node, Battles& battles, Voting& voting);

  // Nothing unless the battle is here and voting, and the grant may vote in it.
  std::optional<Voter> admit(const BattleId& id, const Grant& grant);
  // Null unless the battle is here and voting.
  Crowd::Spectator add_spectator(const BattleId& id, uint64_t visit);
  // Null once its voting is over, or if the battle has no voters here.
  Crowd* find(const BattleId& id);
  // See Crowd::await. `saved` may run at once.
  void await(const Voter& voter, RosterReporter::Saved saved);

  // These are for a token that uses HTTP. The second wraps a vote's callback, so that it waits for the
  // roster.
  void note(const BattleId& id, const Grant& grant, HttpUse use, RosterReporter::Saved saved);
  using Answered = std::function<void(VoteAnswer)>;
  Answered note_vote(const BattleId& id, const Grant& grant, Answered answered);
  void note_vote(const BattleId& id, const Grant& grant);
  // That vote came on a socket whose visit has said Leave since.
  void note_left(const BattleId& id, const Grant& grant, uint64_t socket);
  void note_poll(const BattleId& id);
  // From any viewer's socket.
  void note_message(Time now) { last_message_ = now; }

  void on_drain() override;

 private:
  // Null unless it is here and voting. It then has a crowd.
  const Battle* open(const BattleId& id);
  void tick();

  Battles& battles_;
  Voting& voting_;
  std::map<BattleId, Crowd> crowds_;
  Time last_message_ = kLongAgo;
  // A battle that is closing had a silent voter at the last tick.
  bool missed_ = false;
  Timer tick_{node_, [this] { tick(); }};
};

}  // namespace duelcast
