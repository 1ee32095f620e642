#pragma once

#include <absl/container/flat_hash_map.h>

#include <functional>
#include <map>
#include <memory>
#include <span>

#include "contracts/model/gift.h"
#include "stage/results/sqlite.h"
#include "stage/state/eras.h"
#include "stage/state/final_name.h"

namespace duelcast {

// A shard numbers its results upwards from 1, alike on every replica.
struct StoredResult {
  uint64_t sequence = 0;
  Battle battle;
  // Its time in the store counts from here.
  WallMs kept_from = 0;
  // On its way to another member: its ledger, if that is a single page.
  std::optional<GiftPage> gifts;

  // Some member may keep it from this early: one that stored it sooner, or did not spare it.
  WallMs earliest() const { return std::min(kept_from, std::max(battle.changed_ms, battle.closed_ms)); }
  // Tells it from a result of another history. These fields are the same in every format.
  uint64_t identity() const;
};

// A result, or the page of its ledger that covers an ID.
struct StoredRow {
  BattleId battle;
  std::optional<VoteId> gift;
  // Of that ledger's battle, since an ID can be used again. 0 if an earlier format stored none.
  uint64_t serial = 0;
  WallMs closed_ms = 0;
};

// The next pages of a ledger.
struct LedgerPart {
  BattleId battle;
  uint64_t serial = 0;
  std::vector<GiftPage> pages;
  // A log that has gone back can close one battle twice, with other gifts.
  WallMs closed_ms = 0;
};

// Its checksum is wrong, or a ledger lacks the page. The rest of the store is of use.
struct DamagedRow : std::runtime_error {
  DamagedRow(const std::string& message, StoredRow row) : std::runtime_error(message), row(row) {}
  StoredRow row;
};

// One stage node's ended battles and their ledgers, in SQLite. Calls block, so the stage makes them on its
// bulk thread. They throw DamagedRow, sqlite::DamagedFile, or std::runtime_error for what may pass.
//
// A simulation keeps one store in memory for each node, across crashes. It restarts a node with a new store
// for an empty disk, and with an earlier `copy` for an old one.
class ResultStore {
 public:
  // All pages of a ledger but the last have so many, so they are the same on every member.
  static constexpr size_t kGiftsInPage = 512;

  using Serials = absl::flat_hash_map<BattleId, uint64_t>;
  // By sequence.
  using Identities = std::map<uint64_t, uint64_t>;

  // The first call that can opens the file, and creates it and its folder if need be. The default keeps
  // everything in memory.
  explicit ResultStore(std::string path = ":memory:") : path_(std::move(path)) {}
  // A store in memory with the same contents.
  ResultStore copy() const;

  // Throws Refusal for the file of a later release.
  std::map<LogId, ResultsMark> marks() const;
  // Adds the results and raises the shard's mark to at least that, in one durable step. A result takes the
  // place of another with its ID only if that has a lower serial, or is kept from before `dropped_before`.
  void add(const LogId& shard, std::span<const StoredResult> results, uint64_t mark,
           WallMs dropped_before = 0, Era era = 0);
  // Adds those that it lacks, which are at or below the shard's floor.
  void fill_in(const LogId& shard, std::vector<StoredResult> results, WallMs dropped_before);
  std::optional<StoredResult> find(const BattleId& id) const;
  // Of the result with that sequence, or 0 if the store has none.
  uint64_t identity(const LogId& shard, uint64_t sequence) const;
  // Of the newest so many results up to that sequence.
  Identities identities(const LogId& shard, uint64_t up_to, size_t limit) const;
  std::vector<FinalName> names(const LogId& shard, uint64_t after, uint64_t up_to) const;
  // Throws if the shard's mark covers that result, and the store cannot find it.
  void prove(const LogId& shard, uint64_t sequence) const;
  // It leaves out no result that is still kept. It stops early once they and their gifts take `most_bytes`.
  std::vector<StoredResult> page(const LogId& shard, uint64_t after, size_t limit,
                                 size_t most_bytes = SIZE_MAX, uint64_t up_to = UINT64_MAX) const;

  // The ledgers are kept from that time, until their results bring their own. One with a lower serial belongs
  // to an earlier battle with that ID, as does one with another that is kept from before `dropped_before`.
  void add_gifts(std::span<const LedgerPart> parts, WallMs kept_from, WallMs dropped_before);
  // These put another member's copy in the place of a damaged row, unless it is a dropped battle's.
  void mend(const StoredResult& result);
  void mend_gifts(const StoredRow& row, const GiftPage& page);
  // This store's copy of another member's page.
  std::optional<GiftPage> page_for(const StoredRow& row) const;
  bool has_ledger(const BattleId& battle, uint64_t serial, WallMs dropped_before, WallMs closed_ms = 0) const;
  // The stored page that covers the ID.
  std::optional<GiftPage> page_at(const BattleId& battle, const VoteId& id) const;
  // These need a whole ledger.
  GiftPage list_gifts(const BattleId& battle, const VoteId& from, size_t limit) const;
  std::vector<Gift> find_gifts(const BattleId& battle, std::vector<VoteId> ids) const;

  // Drops up to `limit` results or pages that are kept from before that time, and gives their space back.
  // What belongs to a battle in `spared` is kept from `now` instead.
  void prune(WallMs before, size_t limit, const Serials& spared = {}, WallMs now = 0);
  // Those results are kept from these times, if that is later.
  void keep_from(std::span<const std::pair<FinalName, WallMs>> finals);
  // When the oldest result or ledger is kept from, or UINT64_MAX.
  WallMs oldest() const;
  // Checks the next so many results and pages of gifts, and that none is missing or lost to an index. It says
  // whether it has come to the end, and then starts again.
  bool scrub(size_t limit);
  void scrub_from_the_start() { std::tie(scrubbed_row_, scrubbed_gift_) = std::pair(0, VoteId{}); }
  // Renames the file, so that the next call starts an empty one.
  void set_aside();

 private:
  sqlite::Database& database() const;
  void change(const std::function<void()>& statements);
  std::optional<StoredResult> other_with_id(const StoredResult& result) const;
  std::optional<StoredResult> unless_damaged(const BattleId& id) const;
  bool has_row_of(const StoredResult& result) const;
  bool has_earlier_ledger(const BattleId& battle, uint64_t serial, WallMs dropped_before,
                          WallMs closed_ms) const;
  void drop_earlier_ledger(const BattleId& battle, uint64_t serial, WallMs dropped_before, WallMs closed_ms);
  void insert(const StoredResult& result);
  size_t prune_results(WallMs before, size_t limit, const Serials& spared, WallMs now);
  void prune_ledgers(WallMs before, size_t limit, const Serials& spared, WallMs now);
  void insert_gifts(const BattleId& battle, std::span<const GiftPage> pages);
  BattleId key_of(std::string_view column) const;
  StoredResult checked_result(sqlite::Query& row) const;
  StoredRow gift_row(const BattleId& battle, const VoteId& id) const;
  GiftPage whole_page_at(const BattleId& battle, const VoteId& id) const;
  void give_space_back();

  std::string path_;
  uint64_t scrubbed_row_ = 0;
  // Where the next row's ledger goes on.
  VoteId scrubbed_gift_;
  mutable std::unique_ptr<sqlite::Database> database_;
};

}  // namespace duelcast
