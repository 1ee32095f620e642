#pragma once

#include "stage/cell_time.h"
#include "stage/results/ages.h"
#include "stage/results/pruner.h"
#include "stage/results/result_copier.h"
#include "stage/results/searches.h"

namespace duelcast::stage {

// A node's result store as the rest of the stage sees it. It opens and scrubs the store, and runs the parts
// that fill, compare and prune it. A store that cannot be opened counts as empty. One that is damaged, or of
// an abandoned history, is set aside and copied anew.
class Archive : public Part {
 public:
  // `shards` is by log number.
  Archive(Node& node, ResultStore& store, Replica& replica, Leaders& leaders, const CellSettings& settings,
          std::vector<const ShardState*> shards);

  const StoreBoard& board() const { return board_; }
  const Ages& ages() const { return ages_; }
  Ledgers& ledgers() { return ledgers_; }
  const CellTime& time() const { return time_; }
  WallMs latest_time() const { return board_.latest_time(); }
  WallMs reached_time() const { return board_.reached_time(); }

  // The sequence up to which this node, and a majority of the cell, have stored the shard's results.
  uint64_t stored(const LogId& shard) const { return board_.own_mark(shard).sequence; }
  uint64_t stored_by_majority(const LogId& shard) const;
  std::optional<ResultsMark> mark_to_go_on_from(const LogId& shard) const {
    return board_.mark_to_go_on_from(shard);
  }
  // Whether this member's store is sound, and has every result that the shard has retired.
  bool complete(LogNumber log) const;
  // Gives null only if a majority of the cell proves that the shard keeps no such retired battle.
  void find(const BattleId& id, Reply<BattlePtr> reply) { searches_.find(id, std::move(reply)); }
  // Those of the battles that this member's own store has, or nothing if it cannot tell.
  void stored_among(std::vector<BattleId> ids, std::function<void(std::optional<std::vector<Battle>>)> done);
  // The same for the shard's results with those sequences.
  void stored_between(const LogId& shard, uint64_t after, uint64_t up_to,
                      std::function<void(std::optional<ResultStore::Names>)> done);
  // For a battle that has a final.
  void read_gifts(const Battle& battle, GiftQuery query, Reply<GiftPage> reply);
  // The store is copied anew, whatever its marks say.
  void abandon();
  void catch_up(LogNumber log) { copier_.catch_up(log); }

  std::string waiting_for() const override;
  std::string fault() const override;
  void on_peer_health(NodeId peer) override;
  void on_peer_reset(NodeId peer) override;

 private:
  void tick();
  void tell_marks(NodeId peer);
  void open();
  void take_up(std::map<LogId, ResultsMark> marks, bool replaced);
  void on_compared(const LogId& shard, bool outvoted);
  void scrub();
  std::string dispute(const LogId& shard, NodeId rival) const;
  std::string trouble() const;
  std::string unfitness() const;

  Replica& replica_;
  StoreWorker store_;
  StoreBoard board_;
  Ledgers ledgers_;
  Ages ages_{node_, store_, board_};
  Comparison comparison_{node_, store_, board_, ages_,
                         [this](const LogId& shard, bool outvoted) { on_compared(shard, outvoted); }};
  Searches searches_{node_, store_, board_, comparison_};
  ResultCopier copier_{node_, store_, replica_, board_, ledgers_, comparison_, ages_};
  Pruner pruner_{node_, store_, board_};
  CellTime time_{node_};
  bool opening_ = false;
  // It has been whole since it was opened. Being a moment behind later is no reason to hand over.
  bool filled_ = false;
  Time scrub_at_;
  uint64_t damages_seen_ = 0;
  Timer timer_{node_, [this] { tick(); }};
};

}  // namespace duelcast::stage
