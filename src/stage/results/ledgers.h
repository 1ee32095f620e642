// Brings each final's gifts into this member's result store. The shard's leader merges them from the sealed
// lanes, and the other members copy its pages. They go through no log: a sealed lane never changes, and the
// final's points check the whole. The log only says when a majority has them, which lets the lanes forget.
// See journal/gift-ledger.md.
#pragma once

#include <set>

#include "contracts/messages/gifts.h"
#include "runtime/log/leaders.h"
#include "stage/results/gift_merger.h"
#include "stage/results/store_board.h"

namespace duelcast::stage {

class Ledgers : public Part {
 public:
  Ledgers(Node& node, StoreWorker& store, const Replica& replica, Leaders& leaders, const StoreBoard& board);

  // Whether this member's store has the battle's ledger. If not it is copied, for as long as this is asked.
  bool secure(const Battle& battle);
  // The store has been emptied.
  void forget_all();
  // Whether it has every ledger that was stored when this member caught up with the logs. The majority that
  // had them may have counted an earlier disk of its own.
  bool caught_up() const;
  // Whether it has every ledger that is stored now.
  bool has_all() const;

  // For the leader of its shard.
  bool with_majority(const BattleId& id) const;
  // Every member has said that it lacks the ledger.
  bool denied(const BattleId& id) const;
  std::vector<BattleId> with_no_member(const LogId& shard) const;
  // So has a lane.
  bool lost(const BattleId& id) const;

  void on_peer_health(NodeId peer) override;
  void on_peer_reset(NodeId peer) override;

 private:
  // One sorted run of gifts, which several nodes may have. Each stretch comes from the first that answers.
  struct Source {
    std::vector<NodeId> nodes;
    AskGifts ask;
    // Of the stretch that is wanted now.
    size_t tried = 0;
    std::set<NodeId> awaited;
    Time first_asked;
    Time last_asked;
  };
  // One try. The next starts again from the first page.
  struct Copy {
    std::vector<Source> sources;
    GiftMerger merger;
    bool from_lanes = false;
    bool merged = false;
    size_t unwritten_pages = 0;
  };
  struct Entry {
    uint64_t serial = 0;
    WallMs closed_ms = 0;
    std::vector<Points> points;
    Time wanted;
    Time try_from;
    size_t tries = 0;
    // This member's own store has been searched for it.
    bool checked = false;
    bool held = false;
    // The first stretch was not all.
    bool large = false;
    bool gone_from_lanes = false;
    // Among the other members.
    std::set<NodeId> holders;
    std::set<NodeId> deniers;
    std::shared_ptr<Copy> copy;
  };

  void tick();
  void tell_held();
  void serve(NodeId to, const AskGifts& ask);
  void hear(NodeId from, const LedgersHeld& held);
  void doubt(const StoredRow& row);
  const Staged* in_memory(const BattleId& id) const;
  bool pending(const BattleId& id) const;
  bool holds(const BattleId& id) const;
  bool holds_stored(LogNumber log) const;
  size_t copies(bool large) const;

  void start_copies();
  void check(const BattleId& id, Entry& entry);
  void start(const BattleId& id, Entry& entry);
  std::vector<Source> lanes_of(const BattleState& state);
  void go_on(const BattleId& id, Entry& entry);
  // Says whether an answer may still come.
  bool ask_next(Source& source);
  void take(NodeId from, const GiftsSent& sent);
  void write();
  void finish(const BattleId& id, Entry& entry, bool held);

  StoreWorker& store_;
  const Replica& replica_;
  Leaders& leaders_;
  const StoreBoard& board_;
  std::map<BattleId, Entry> entries_;
  // By log number. See caught_up.
  std::vector<std::optional<std::vector<BattleId>>> owed_;
  // The pages of all copies are written together, as far as one write has room.
  std::deque<std::pair<std::weak_ptr<Copy>, LedgerPart>> unwritten_;
  bool writing_ = false;
  LedgersHeld untold_;
  uint64_t last_request_ = 0;
  Timer tick_{node_, [this] { tick(); }};
  Timer start_{node_, [this] { start_copies(); }};
  Timer write_{node_, [this] { write(); }};
  Timer tell_{node_, [this] { tell_held(); }};
};

}  // namespace duelcast::stage
