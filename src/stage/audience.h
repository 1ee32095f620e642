#pragma once

#include <set>

#include "stage/desk.h"

namespace duelcast::stage {

// A leader's subscribers: edges that watch battles, and mixers that follow their cuts.
class Audience : public Observer {
 public:
  Audience(Term& term, Desk& desk);

  void take(NodeId from, const Watch& watch);
  void take(NodeId from, const Unwatch& unwatch);
  void take(NodeId from, const Follow& follow);
  void take(NodeId from, const Unfollow& unfollow);
  void take(NodeId from, const Fetch& fetch);
  void forget(NodeId peer);

  void on_change(const Staged& staged) override;
  void on_cut(const Staged& staged) override;

 private:
  struct Follower {
    uint64_t subscription = 0;
    std::optional<Index> next;
    // Whether it has the cut before `next` from this subscription.
    bool primed = false;
  };
  struct Subscribers {
    std::set<NodeId> watchers;
    std::map<NodeId, Follower> followers;
    // The read that began after the newest subscription. An earlier one cannot prove an absence to it.
    uint64_t read = 0;

    bool empty() const { return watchers.empty() && followers.empty(); }
  };

  void send_cuts(const Staged& staged, NodeId to, Follower& follower);
  // Finds out what became of a battle that is not in memory.
  void resolve(const BattleId& id);
  // Gives the subscribers their last word, about a battle that is finished or, if null, unknown.
  void dismiss(const BattleId& id, const Battle* battle);
  void update(const BattleId& id, const std::function<void(Subscribers&)>& change);

  Term& term_;
  Desk& desk_;
  std::map<BattleId, Subscribers> subscribers_;
  std::set<BattleId> unresolved_;
  uint64_t last_read_ = 0;
  Timer retry_;
};

}  // namespace duelcast::stage
