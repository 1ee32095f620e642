#pragma once

#include "common/votes/call_post.h"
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

  // The door has ignored or refused a client. It counts those only some time later.
  void turned_away() {
    (node_.hearing().heard_again(node_.now() - 500ms) ? turned_away_ : shut_) = node_.now();
  }

 private:
  // One battle's marks that said `well`.
  struct Streak {
    Time from;
    Time to = kLongAgo;
  };

  calls::Mark mark_for(const calls::Call& call);
  Duration extend_streak(const BattleId& battle, bool well);

  Uses uses_;
  Node& node_;
  Time turned_away_ = kLongAgo;
  // The same while it was coming back from an outage. It is then no worse than one that is still cut off.
  Time shut_ = kLongAgo;
  absl::flat_hash_map<BattleId, Streak> streaks_;
  Time swept_ = kLongAgo;
  CallPost post_;
};

}  // namespace duelcast
