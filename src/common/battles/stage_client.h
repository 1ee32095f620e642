#pragma once

#include "contracts/messages/stage.h"
#include "runtime/log/leaders.h"

namespace duelcast {

// An edge's way to the stages. It follows leaders and repeats requests by itself. No callback runs before the
// call that takes it has returned.
class StageClient {
 public:
  struct Page {
    std::vector<BattlePtr> battles;
    // Empty on the last page.
    std::string cursor;
  };
  struct Gifts {
    BattlePtr battle;
    GiftPage page;
  };
  // What became of a command.
  struct Ruling {
    // Its code is `ok` if the command was served.
    Error error;
    // As committed after the command. See stage::Answer for refusals.
    BattlePtr battle{};
    command::Tag tag{};
    std::optional<command::Legacy> owed{};
    Bytes chunk{};
    std::vector<Bytes> earlier{};
    SeatDevices devices{};

    Result<BattlePtr> result() const { return error.code == Code::ok ? Result<BattlePtr>(battle) : error; }
  };
  class Watcher {
   public:
    virtual ~Watcher() = default;
    // Gets the battle, and again after each change of its version. An error ends the watch.
    virtual void on_watched(const BattleId& id, const Result<BattlePtr>& battle) = 0;
    // Its audience on all edges together, roughly. It comes first if it needs more than one edge.
    virtual void on_counted(const BattleId& /*id*/, uint32_t /*viewers*/) {}
    virtual void on_overdrawn(const stage::Overdrawn& /*overdrawn*/) {}
  };

  StageClient(Node& node, Leaders& leaders, Watcher& watcher);
  ~StageClient();

  // The ID with that nonce, on a shard near its home that works and has room. Nothing is stored. A shard
  // is a last resort while none of its tally cells can take a new battle's votes.
  void mint(uint64_t nonce, Reply<BattleId> reply, size_t region = 0, LogRoom least = LogRoom::last_resort);
  // Replies with `unavailable` after a few seconds at most. See stage::Ask for the other arguments.
  void run(const BattleId& battle, command::Command command, const std::optional<command::Tag>& seen,
           std::function<void(const Ruling&)> reply, std::optional<command::Legacy> passed = {},
           bool reserved = false);
  // For a caller who needs no tag.
  void run(const BattleId& battle, command::Command command, Reply<BattlePtr> reply);
  // See command::Reserve. It replies whether the shard was reached, or with its `conflict`.
  void reserve(const BattleId& battle, Reply<bool> reply);
  // The battles that have not ended, in one region or in all. A page of large ones has fewer than `limit`.
  void list(const std::string& cursor, size_t limit, Reply<Page> reply, std::optional<size_t> region = {});
  // The error is `conflict` while the battle is voting, and `out_of_window` if it has no ledger.
  void read_gifts(const BattleId& battle, stage::GiftQuery query, Reply<Gifts> reply);

  // `viewers` are this watcher's part of the audience.
  void watch(const BattleId& battle, uint32_t viewers = 0);
  void count(const BattleId& battle, uint32_t viewers);
  void tell(const std::variant<stage::Spent, stage::Used, roster::Report>& notice);
  // Whether its cell has been removed from the fleet.
  bool is_removed(const BattleId& battle) const;
  Node& node();
  bool has_leader(const BattleId& battle);
  void unwatch(const BattleId& battle);

 private:
  class Calls;
  std::unique_ptr<Calls> calls_;
};

}  // namespace duelcast
