#pragma once

#include "common/votes/call_post.h"
#include "edge/close/doors.h"
#include "edge/close/voters.h"
#include "edge/load/overload.h"
#include "edge/votes/voting.h"

namespace duelcast {

// Answers the calls of battles that are about to close.
class Marks {
 public:
  struct Uses {
    const Battles& battles;
    Voting& voting;
    Voters& voters;
    const Overload& overload;
    std::function<bool()> draining;
    // See Edge::unread_for.
    std::function<Duration()> unread_for;
  };

  Marks(Node& node, Uses uses);

  void turned_away() { doors_.turned_away(); }

 private:
  // One battle's marks that said `well`.
  struct Streak {
    Time from;
    Time to = kLongAgo;
  };

  calls::Mark mark_for(const calls::Call& call);
  void add_movers(const Crowd& crowd, calls::Mark& mark);
  Duration extend_streak(const BattleId& battle, bool well);

  Uses uses_;
  Node& node_;
  Doors doors_{node_};
  absl::flat_hash_map<BattleId, Streak> streaks_;
  Time swept_ = kLongAgo;
  CallPost post_;
};

}  // namespace duelcast
