#pragma once

#include <set>

#include "stage/commands/desk.h"
#include "stage/commands/token_budgets.h"
#include "stage/cuts/cut_server.h"

namespace duelcast::stage {

// A leader's subscribers: the nodes that watch battles, and whoever asks for one that is not in
// memory.
class Watchers : public Observer {
 public:
  struct Uses {
    Outbox<ClientReplies>& clients;
    Outbox<FeedReplies>& feeds;
  };

  Watchers(Term& term, const Uses& uses, Desk& desk, CutServer& cuts);

  void take(NodeId from, const Watch& watch);
  void take(NodeId from, const Count& count);
  void take(NodeId from, const Unwatch& unwatch);
  void take(NodeId from, const Spent& spent);
  // Finds out for the mixers what became of a battle that they follow, if the cut server lacks it.
  void inquire(const BattleId& id);
  void forget(NodeId peer);

  // It may stay 0 while one edge is enough for them.
  uint32_t viewers(const BattleId& id) const;
  // Those that may have voters.
  std::vector<NodeId> of(const BattleId& id) const;
  // When the session of one of the battle's watchers last ended.
  Time lost(const BattleId& id) const;

  void on_change(const Staged& staged) override;
  // Tells the host how large a picture the mixers use, and her edge whether to copy the chunk to the next
  // battle.
  void on_chunk(const Staged& staged, Seat seat) override;

 private:
  struct Subscribers {
    // Each one's newest, with its viewers as of now.
    std::map<NodeId, Watch> watchers;
    // The sum of those viewers, as the watchers were last told.
    uint32_t told = 0;
    // Mixers wait to hear what became of the battle.
    bool followed = false;
    // The read that began after the newest subscription. An earlier one cannot prove an absence to it.
    uint64_t read = 0;

    bool empty() const { return watchers.empty() && !followed; }
  };

  // Finds out what became of a battle that is not in memory.
  void resolve(const BattleId& id);
  // Tells the subscribers of a battle that is finished or, if null, unknown. A finished one's watchers stay,
  // since its ID can be a new battle's once its result is dropped.
  void dismiss(const BattleId& id, const Battle* battle);
  void recount(const BattleId& id, Subscribers& subscribers);
  void update(const BattleId& id, const std::function<void(Subscribers&)>& change);

  Term& term_;
  Uses uses_;
  Desk& desk_;
  CutServer& cuts_;
  std::map<BattleId, Subscribers> subscribers_;
  // Only of battles that are voting.
  std::map<BattleId, Time> lost_;
  std::set<BattleId> unresolved_;
  uint64_t last_read_ = 0;
  TokenBudgets budgets_{term_.node};
  Timer retry_;
};

}  // namespace duelcast::stage
