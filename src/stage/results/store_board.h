#pragma once

#include "runtime/log/replica.h"
#include "runtime/node/cell_settings.h"
#include "stage/member_messages.h"
#include "stage/results/store_worker.h"
#include "stage/state/shard_state.h"

namespace duelcast::stage {

// What a member knows of all its cell's result stores, its own included: how far each has each shard's
// results, whether it can be believed, and its member's wall clock.
class StoreBoard {
 public:
  // `shards` is by log number.
  StoreBoard(Node& node, const StoreWorker& store, const Replica& replica, const CellSettings& settings,
             std::vector<const ShardState*> shards);

  LogNumber logs() const { return static_cast<LogNumber>(shards_.size()); }
  LogId id(LogNumber log) const { return replica_.id(log); }
  const ShardState& state(LogNumber log) const { return *shards_.at(log); }
  bool logs_caught_up() const;
  // Whether the shard's log has dropped it.
  bool dropped(const StoredResult& result) const;

  // This member's store.
  bool is_open() const { return open_; }
  void open(std::map<LogId, ResultsMark> marks, bool replaced);
  void close();
  const std::map<LogId, ResultsMark>& own_marks() const { return own_; }
  ResultsMark own_mark(const LogId& shard) const { return mark_of(node_.id(), shard); }
  void set_own_mark(const LogId& shard, const ResultsMark& mark) { own_[shard] = mark; }
  // It is open, and not known to be damaged or of another history.
  bool sound() const { return open_ && !store_.damaged() && !abandoned(); }
  bool abandoned() const;
  // Takes it for one of another history, whatever its marks say. Says whether that is news.
  bool abandon() { return !std::exchange(given_up_, true); }

  void hear(NodeId from, std::map<LogId, ResultsMark> marks, StoreNews news);
  void lose(NodeId peer) { news_.erase(peer); }
  // Null unless it has been heard in this session.
  const StoreNews* news_of(NodeId peer) const;
  bool sound(NodeId member) const;
  ResultsMark mark_of(NodeId member, const LogId& shard) const;
  Eras::Verdict judge(const LogId& shard, const ResultsMark& mark) const;
  // Whether a store with that mark is of another history, or nothing until the shard's log has caught up.
  std::optional<bool> abandoned(const LogId& shard, const ResultsMark& mark) const;
  bool may_copy(const LogId& shard, const ResultsMark& mark) const;
  // The member's mark, or 0 unless its store is sound and in line with the log.
  uint64_t vouched_by(NodeId member, const LogId& shard) const;
  // The highest number that most members have reached.
  uint64_t by_majority(const std::function<uint64_t(NodeId)>& number_of) const;
  // Another member could give this one all its results and ledgers again.
  bool peers_have_all() const;
  // Every member in reach has told its marks, a majority's stores are sound, and none that is ahead of the
  // shard's log is unchecked.
  bool has_heard_the_stores(const LogId& shard) const;
  // Empty unless the stores show that the shard's log has gone back.
  std::optional<ResultsMark> mark_to_go_on_from(const LogId& shard) const;

  // One wrong clock must not drop a result early. So its age counts from the latest clock, and up to the time
  // that most clocks have reached, which is 0 while too few are heard.
  WallMs latest_time() const;
  WallMs reached_time() const;
  // What is kept from before this time is due to go, by the files of the members in reach. 0 if they are too
  // few.
  WallMs due_before() const;

 private:
  WallMs clock_of(NodeId member) const;

  Node& node_;
  const StoreWorker& store_;
  const Replica& replica_;
  const CellSettings& settings_;
  std::vector<const ShardState*> shards_;
  bool open_ = false;
  bool given_up_ = false;
  std::map<LogId, ResultsMark> own_;
  // As the other members last told them.
  std::map<NodeId, std::map<LogId, ResultsMark>> marks_;
  std::map<NodeId, StoreNews> news_;
};

}  // namespace duelcast::stage
