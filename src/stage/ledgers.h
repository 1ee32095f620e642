// Brings each final's gifts into this member's result store. The shard's leader merges them from the sealed
// lanes, and the other members copy its pages. They go through no log: a sealed lane never changes, and the
// final's points check the whole. The log only says when a majority has them, which lets the lanes forget.
// See journal/gift-ledger.md.
#pragma once

#include <set>

#include "contracts/messages/gifts.h"
#include "runtime/log/leaders.h"
#include "runtime/log/replica.h"
#include "stage/gift_merger.h"
#include "stage/shard_state.h"
#include "stage/store_worker.h"

namespace duelcast::stage {

class Ledgers : public Part {
 public:
  // `shards` is by log number.
  Ledgers(Node& node, StoreWorker& store, const Replica& replica, Leaders& leaders,
          std::vector<const ShardState*> shards);

  // Whether this member's store has the battle's ledger. If not it is copied, for as long as this is asked.
  bool secure(const Battle& battle);
  // The store has been emptied.
  void forget_all();

  // For a leader, of a battle that awaits its ledger.
  bool with_majority(const BattleId& id) const;
  bool gone_from_lanes(const BattleId& id) const;

  void on_peer_health(NodeId peer) override;
  void on_peer_reset(NodeId peer) override;

 private:
  struct Source {
    NodeId node = NodeId::none;
    AskGifts ask;
    bool asked = false;
  };
  // One try. The next starts again from the first page.
  struct Copy {
    std::vector<Source> sources;
    GiftMerger merger;
    bool from_lanes = false;
    bool writing = false;
  };
  struct Entry {
    std::vector<Points> points;
    Time wanted;
    Time try_from;
    size_t tries = 0;
    bool held = false;
    bool gone = false;
    std::set<NodeId> other_holders;
    std::shared_ptr<Copy> copy;
  };

  void tick();
  void start_copies();
  void start(const BattleId& id, Entry& entry);
  std::vector<Source> lanes_of(const BattleState& state);
  void go_on(const BattleId& id, Entry& entry);
  void take(NodeId from, const GiftsSent& sent);
  void finish(Entry& entry, bool held);
  // Runs a job for a copy, and then `next` with its result if the copy is still under way.
  void work(const BattleId& id, Entry& entry, std::function<bool(ResultStore&)> job,
            std::function<void(Entry&, bool)> next);

  StoreWorker& store_;
  const Replica& replica_;
  Leaders& leaders_;
  std::vector<const ShardState*> shards_;
  std::map<BattleId, Entry> entries_;
  uint64_t last_request_ = 0;
  Timer tick_{node_, [this] { tick(); }};
  Timer start_{node_, [this] { start_copies(); }};
};

}  // namespace duelcast::stage
