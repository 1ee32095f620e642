#pragma once

#include "runtime/node/cell_settings.h"
#include "stage/cell_time.h"
#include "stage/results/comparison.h"
#include "stage/results/ledgers.h"
#include "stage/results/recheck.h"

namespace duelcast::stage {

// Keeps a node's result store complete. It stores each shard's results in sequence, each after its ledger:
// from memory while the shard has them, and otherwise from a peer's store. A store that cannot be opened
// counts as empty. One that is damaged, or of an abandoned history, is set aside and copied anew.
class Archive : public Part, Searches::Marks, Comparison::Judge {
 public:
  // `shards` is by log number.
  Archive(Node& node, ResultStore& store, Replica& replica, Leaders& leaders, const CellSettings& settings,
          std::vector<const ShardState*> shards);

  // The sequence up to which this node, and a majority of the cell, have stored the shard's results.
  uint64_t stored(const LogId& shard) const { return own_mark(shard).sequence; }
  uint64_t stored_by_majority(const LogId& shard) const;
  // Every member in reach has told its marks, a majority's stores are sound, and none that is ahead of the
  // shard's log is unchecked.
  bool has_heard_the_stores(const LogId& shard) const;
  // Empty unless the stores show that the shard's log has gone back.
  std::optional<ResultsMark> mark_to_go_on_from(const LogId& shard) const;
  // Whether this member's store is sound, and has every result that the shard has retired.
  bool complete(LogNumber log) const;
  // Gives null only if a majority of the cell proves that the shard has retired no such battle.
  void find(const BattleId& id, Reply<BattlePtr> reply);
  // Those of the battles that this member's own store has, or nothing if it cannot tell.
  void stored_among(std::vector<BattleId> ids, std::function<void(std::optional<std::vector<Battle>>)> done);
  // The same for the shard's results with those sequences.
  void stored_between(const LogId& shard, uint64_t after, uint64_t up_to,
                      std::function<void(std::optional<std::vector<FinalName>>)> done);
  // For a battle that has a final.
  void read_gifts(const Battle& battle, GiftQuery query, Reply<GiftPage> reply);
  Ledgers& ledgers() { return ledgers_; }
  // The store is copied anew, whatever its marks say.
  void abandon();
  // Stores what the shard has settled, unless that is under way.
  void catch_up(LogNumber log);
  // For a result that the platform has taken late. Some members may just have spared it, so all keep it.
  void keep_from(const FinalName& name, WallMs time) { taken_late_.emplace_back(name, time); }
  // The time before which results are due to go, if some member has one that the first shard's log has not
  // dropped yet.
  std::optional<WallMs> due_to_drop() const;
  const CellTime& time() const { return time_; }
  // The latest time that most members' wall clocks have reached, or 0.
  WallMs reached_time() const { return cell_clocks()[store_.members().size() / 2]; }

  std::string waiting_for() const override;
  std::string fault() const override;
  void on_peer_health(NodeId peer) override;
  void on_peer_reset(NodeId peer) override;

 private:
  // Other jobs get their turn between two such steps. One needs a few megabytes of free disk, so it is halved
  // whenever it fails.
  static constexpr size_t kPruneRows = 256;

  ResultsMark own_mark(const LogId& shard) const override { return mark_of(node_.id(), shard); }
  bool sound() const override { return state_ == State::open && !store_.damaged() && !abandoned(); }
  Eras::Verdict judge(const LogId& shard, const ResultsMark& mark) const override;
  bool rechecked(const StoredResult& result) const override {
    return recheck_.passed(result.battle.id.shard, result.sequence);
  }
  bool abandoned() const override;
  std::optional<bool> abandoned(const LogId& shard, const ResultsMark& mark) const override;
  void on_compared(const LogId& shard, bool outvoted) override;

  void tick();
  void tell_marks(NodeId peer);
  void open();
  void take_up(std::map<LogId, ResultsMark> marks);
  void compare();
  std::string why_unchecked(const LogId& shard) const;
  std::string dispute(const LogId& shard, NodeId rival) const;
  bool sound(NodeId member) const;
  std::string trouble() const;
  // The member's mark, or 0 unless its store is sound and in line with the log.
  uint64_t vouched_by(NodeId member, const LogId& shard) const;
  bool may_copy(const LogId& shard, const ResultsMark& mark) const;
  bool logs_caught_up() const;
  bool peers_have_all() const;
  std::string unfitness() const;
  void renew();
  void prune();
  WallMs spared_from(WallMs before) const;
  ResultStore::Serials battles_to_spare() const;
  void scrub();
  // A member that may keep results at or below this store's floor, and what to ask it for.
  std::optional<std::pair<NodeId, AskResults>> gap(const LogId& shard) const;
  void ask(NodeId peer, const AskResults& results);
  void take(NodeId from, ResultPage page);
  void cut_at_first_lacking_ledger(ResultPage& page);
  void write(ResultPage page);
  // Whether a result that a member has sent from below this store's floor is to be added.
  bool take_offer(NodeId from, const StoredResult& result);
  void fill_in(NodeId from, ResultPage page);
  bool may_pass_on(const StoredResult& result) const;
  void send_page(NodeId to, const AskResults& ask);
  // The members' wall clocks in rising order, with 0 for one that is not known.
  std::vector<WallMs> cell_clocks() const;
  // By the files and clocks of the members in reach. 0 if they are too few.
  WallMs too_old_before() const;
  WallMs dropped_before() const { return shards_[0]->books().dropped_before; }
  ResultsMark mark_of(NodeId member, const LogId& shard) const;

  Replica& replica_;
  const CellSettings& settings_;
  std::vector<const ShardState*> shards_;
  StoreWorker store_;
  Ledgers ledgers_;
  Searches searches_;
  Comparison comparison_;
  Recheck recheck_;
  enum class State : uint8_t { closed, opening, open } state_ = State::closed;
  std::map<NodeId, std::map<LogId, ResultsMark>> marks_;
  // As the other members last told them.
  std::map<NodeId, StoreNews> news_;
  CellTime time_{node_};
  // It has been whole since it was opened. Being a moment behind later is no reason to hand over.
  bool filled_ = false;
  bool given_up_ = false;
  // Up to which sequence each member has sent what it keeps below this store's floor.
  std::map<std::pair<NodeId, LogId>, uint64_t> sent_below_floor_;
  // By sequence, who has sent a result from there that is due to be dropped, and from when they keep it.
  std::map<std::pair<LogId, uint64_t>, std::map<NodeId, WallMs>> due_offers_;
  bool opened_empty_ = false;
  // By log number.
  std::vector<bool> writing_;
  std::vector<Time> ask_at_;
  // The member that was last asked for a page.
  NodeId awaited_ = NodeId::none;
  Time awaited_until_;
  std::deque<std::pair<FinalName, WallMs>> taken_late_;
  bool renewing_ = false;
  WallMs oldest_ = UINT64_MAX;
  WallMs pruned_before_ = 0;
  size_t prune_rows_ = kPruneRows;
  Time prune_at_;
  Time scrub_at_;
  uint64_t damages_seen_ = 0;
  Timer timer_;
};

}  // namespace duelcast::stage
