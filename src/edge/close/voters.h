#pragma once

#include "contracts/model/grant.h"
#include "edge/close/crowd.h"

namespace duelcast {

// The tokens at this edge that may vote, in each battle that is voting. See stage/state/roster.h.
class Voters : public Part {
 public:
  Voters(Node& node, Battles& battles);

  // Does nothing unless the battle is here and voting, and the grant may vote in it. An attendee that has
  // lost its line meanwhile parts at once.
  void enter(const std::shared_ptr<Attendee>& attendee, const Grant& grant);
  // The attendee's socket has a new token. One that may not vote ends no visit, as a vote from before may be
  // open.
  void take_token(const std::shared_ptr<Attendee>& attendee, const Grant& grant);
  bool takes_pass(const BattleId& id, protocol::Visit visit, std::string_view pass) const;
  bool bans(const BattleId& id, const Grant& grant) const;
  // Whether the grant may vote in a battle that needs an enrolment first, and this edge knows of none.
  bool lacks(const Battle& battle, const Grant& grant);
  // Null once its voting is over, or if the battle has no voters here.
  Crowd* find(const BattleId& id);
  // Until the log has the attendee's visit as it is now. `saved` may run at once.
  void await(const Attendee& attendee, RosterReporter::Saved saved);

  // These are for a token that uses HTTP. The second wraps a vote's callback, so that it waits for the
  // roster.
  void note(const BattleId& id, const Grant& grant, HttpUse use, RosterReporter::Saved saved);
  using Answered = std::function<void(VoteAnswer)>;
  Answered note_vote(const BattleId& id, const Grant& grant, Answered answered);
  void note_vote(const BattleId& id, const Grant& grant);
  void note_poll(const BattleId& id, bool opens);
  // From any viewer's socket.
  void note_message(Time now) { last_message_ = now; }

  void on_drain() override;
  bool drained() const override;

 private:
  // Null unless it is here and voting. It then has a crowd.
  const Battle* open(const BattleId& id);
  // Nothing unless the battle is here and voting, and the grant may vote in it.
  std::optional<roster::Name> admit(const BattleId& id, const Grant& grant);
  void describe_token(Attendee& attendee, const Grant& grant) const;
  // Tells the attendee's line once the log has the attendee, however long that takes.
  void enrol(const std::shared_ptr<Attendee>& attendee);
  void tick();

  Battles& battles_;
  std::map<BattleId, Crowd> crowds_;
  Time last_message_ = kLongAgo;
  Time tick_due_ = kNever;
  // A battle that is closing had a silent voter at the last tick.
  bool missed_ = false;
  Timer tick_{node_, [this] { tick(); }};
};

}  // namespace duelcast
