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
  // When it left a member's memory for the store, by the cell's latest clock. See Ages.
  WallMs kept_from = 0;
  // On its way to another member: its ledger, if that is a single page.
  std::optional<GiftPage> gifts;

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
  // With their sequences, in that order.
  using Names = std::vector<std::pair<uint64_t, FinalName>>;
  struct Stretch {
    // By sequence, of the results that are not damaged. See StoredResult::identity.
    std::map<uint64_t, uint64_t> identities;
    // It says nothing of results below this one.
    uint64_t lowest = 0;
    // Of the same results. See StoredResult::kept_from.
    std::map<uint64_t, WallMs> dates;
  };
  // How far a shard's results have been found to be old.
  struct Aging {
    // Up to this sequence all are due, and up to that one they have been read.
    uint64_t due = 0;
    uint64_t read = 0;
    // When the next is kept from, if it has been found too young.
    WallMs held_from = 0;
    // The earliest time of those in between, which were kept from the future.
    WallMs passed_over = UINT64_MAX;
  };

  // The first call that can opens the file, and creates it and its folder if need be. The default keeps
  // everything in memory.
  explicit ResultStore(std::string path = ":memory:") : path_(std::move(path)) {}
  // A store in memory with the same contents.
  ResultStore copy() const;

  // Rows are written in this format from now on.
  void write_in(Format format) { format_ = format; }

  // Throws Refusal for the file of a later release.
  std::map<LogId, ResultsMark> marks() const;
  // Adds the results and raises the shard's mark to at least that, in one durable step. A result takes the
  // place of another with its ID only if that has a lower serial, or a sequence up to `dropped`.
  void add(const LogId& shard, std::span<const StoredResult> results, uint64_t mark, uint64_t dropped = 0,
           Era era = 0);
  // Adds those that it lacks, which are at or below the shard's floor.
  void fill_in(const LogId& shard, std::vector<StoredResult> results, uint64_t dropped);
  // Gives the results with those sequences a later date.
  void keep_from(const LogId& shard, const std::map<uint64_t, WallMs>& dates);
  std::optional<StoredResult> find(const BattleId& id) const;
  // The newest so many results up to that sequence.
  Stretch stretch(const LogId& shard, uint64_t up_to, size_t limit) const;
  Names names(const LogId& shard, uint64_t after, uint64_t up_to, size_t limit = INT64_MAX) const;
  // Throws if the shard's mark covers that result, and the store cannot find it.
  void prove(const LogId& shard, uint64_t sequence) const;
  // It leaves out no result that is still kept. It stops early once they and their gifts take `most_bytes`.
  std::vector<StoredResult> page(const LogId& shard, uint64_t after, size_t limit,
                                 size_t most_bytes = SIZE_MAX, uint64_t up_to = UINT64_MAX) const;

  // The ledgers are kept from that time, until their results bring their own. One with a lower serial belongs
  // to an earlier battle with that ID, as does one with another that is kept from before `due_before`.
  void add_gifts(std::span<const LedgerPart> parts, WallMs kept_from, WallMs due_before);
  // These put another member's copy in the place of a damaged row, unless it is a dropped battle's.
  void mend(const StoredResult& result);
  void mend_gifts(const StoredRow& row, const GiftPage& page);
  // This store's copy of another member's page.
  std::optional<GiftPage> page_for(const StoredRow& row) const;
  bool has_ledger(const BattleId& battle, uint64_t serial, WallMs due_before, WallMs closed_ms = 0) const;
  // The stored page that covers the ID.
  std::optional<GiftPage> page_at(const BattleId& battle, const VoteId& id) const;
  // These need a whole ledger.
  GiftPage list_gifts(const BattleId& battle, const VoteId& from, size_t limit) const;
  std::vector<Gift> find_gifts(const BattleId& battle, std::vector<VoteId> ids) const;

  // Reads up to `limit` further results. Those that are kept from before `due_before` are due. One that is
  // kept from after `now` had a wrong clock, and is due with the next.
  Aging age(const LogId& shard, Aging aging, WallMs due_before, WallMs now, size_t limit) const;
  // Deletes those results, and gives their space back. Up to `limit` rows in all, it also deletes their
  // ledgers, and others without a result that are due and not `awaited`. It says whether it has deleted any.
  bool prune(const Names& results, WallMs due_before, size_t limit, const Serials& awaited = {});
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
  bool has_earlier_ledger(const BattleId& battle, uint64_t serial, WallMs due_before, WallMs closed_ms) const;
  void drop_earlier_ledger(const BattleId& battle, uint64_t serial, WallMs due_before, WallMs closed_ms);
  void insert(const StoredResult& result);
  void delete_results(const Names& results);
  std::vector<BattleId> stray_ledgers(WallMs due_before, size_t limit, const Serials& awaited) const;
  // Gives how many rows are left of `limit`.
  size_t delete_ledger(const BattleId& battle, size_t limit);
  void insert_gifts(const BattleId& battle, std::span<const GiftPage> pages);
  BattleId key_of(std::string_view column) const;
  StoredResult checked_result(sqlite::Query& row) const;
  StoredRow gift_row(const BattleId& battle, const VoteId& id) const;
  GiftPage whole_page_at(const BattleId& battle, const VoteId& id) const;
  void give_space_back();

  std::string path_;
  Format format_ = kOldestFormat;
  uint64_t scrubbed_row_ = 0;
  // Where the next row's ledger goes on.
  VoteId scrubbed_gift_;
  mutable std::unique_ptr<sqlite::Database> database_;
};

}  // namespace duelcast
