#include "stage/results.h"

#include <absl/strings/str_cat.h>

#include <filesystem>

#include "base/hash.h"
#include "stage/thaw.h"

namespace duelcast {
namespace {

using sqlite::Query;

// Covers the tables and the encodings. Rows of format 1 stay as they are, so each later one says its own.
constexpr uint8_t kStoreFormat = 4;
// A row of format 1 begins with its battle's epoch, which is never 0.
using RowHead = std::pair<Epoch, uint8_t>;
constexpr RowHead kRowHead{0, 5};

constexpr const char* kResultTables = R"(
  CREATE TABLE results (
    id BLOB PRIMARY KEY, shard BLOB, sequence INT, kept_from INT, battle BLOB, checksum INT);
  CREATE INDEX results_by_sequence ON results (shard, sequence);
  CREATE INDEX results_by_age ON results (kept_from);
  CREATE TABLE marks (shard BLOB PRIMARY KEY, sequence INT);
)";
// Since format 4.
constexpr const char* kLedgerTables = R"(
  CREATE TABLE ledgers (battle BLOB PRIMARY KEY, kept_from INT);
  CREATE INDEX ledgers_by_age ON ledgers (kept_from);
  CREATE TABLE gifts (battle BLOB, first BLOB, page BLOB, checksum INT, PRIMARY KEY (battle, first));
)";

// SQLite itself would not notice a flipped bit.
uint64_t checksum_of_page(const BattleId& battle, std::string_view page) {
  return hash64(page, hash64(wire::encode(battle)));
}

Battle read_battle(std::string_view row) {
  wire::Reader reader(row);
  const auto head = reader.get<RowHead>();
  if (head == kRowHead) return reader.get<Battle>();
  if (head == frozen::format4::kRowHead) return frozen::thaw(reader.get<frozen::format4::Battle>());
  if (head == frozen::format3::kRowHead) return frozen::thaw(reader.get<frozen::format1::Battle>());
  return frozen::thaw(wire::decode<frozen::format1::Battle>(row));
}

}  // namespace

sqlite::Database& ResultStore::database() const {
  if (database_) return *database_;
  const std::filesystem::path folder = std::filesystem::path(path_).parent_path();
  if (!folder.empty()) create_directory(folder);
  auto opened = std::make_unique<sqlite::Database>(path_);
  opened->execute("PRAGMA synchronous = FULL");
  // IDs are random, so a catch-up touches their whole index again and again. Both are 32 MiB.
  opened->execute("PRAGMA cache_size = -32768; PRAGMA wal_autocheckpoint = 8192");
  // The format is written twice, so that a flipped bit does not pass for a later release.
  const uint64_t format = opened->number("PRAGMA user_version");
  if (format > kStoreFormat && format == opened->number("PRAGMA application_id")) {
    throw Refusal(Code::unsupported,
                  absl::StrCat(path_, " has format ", format, ", and this build reads ", kStoreFormat));
  }
  if (opened->number("SELECT count(*) FROM sqlite_schema") == 0) {
    opened->execute(absl::StrCat("PRAGMA auto_vacuum = INCREMENTAL; PRAGMA journal_mode = WAL; BEGIN;",
                                 kResultTables, "COMMIT"));
  }
  return *(database_ = std::move(opened));
}

bool ResultStore::has_ledgers() const {
  return database().number("SELECT count(*) FROM sqlite_schema WHERE name = 'gifts'") > 0;
}

// An older file gets its new tables with the first change, so that reading it needs no room on the disk.
void ResultStore::change(const std::function<void()>& statements) {
  database().execute("BEGIN");
  try {
    if (!has_ledgers()) {
      database().execute(absl::StrCat(kLedgerTables, "PRAGMA user_version = ", kStoreFormat,
                                      "; PRAGMA application_id = ", kStoreFormat));
    }
    statements();
    database().execute("COMMIT");
  } catch (const std::runtime_error&) {
    database().roll_back();
    throw;
  }
}

ResultStore ResultStore::copy() const {
  ResultStore target;
  database().copy_to(target.database());
  return target;
}

std::map<LogId, uint64_t> ResultStore::marks() const {
  std::map<LogId, uint64_t> marks;
  for (Query query(database(), "SELECT shard, sequence FROM marks"); query.step();) {
    if (query.bytes(0).size() == sizeof(LogId)) marks[wire::decode<LogId>(query.bytes(0))] = query.number(1);
  }
  return marks;
}

void ResultStore::add(const LogId& shard, std::span<const StoredResult> results, uint64_t mark) {
  change([&] {
    Query insert(database(), "REPLACE INTO results VALUES (?, ?, ?, ?, ?, ?)");
    Query keep_ledger(database(), "REPLACE INTO ledgers VALUES (?, ?)");
    for (const auto& [sequence, battle, kept_from, gifts] : results) {
      const auto row = std::tie(kRowHead, battle);
      insert.run_with(battle.id, shard, sequence, kept_from, row, hash64(wire::encode(row)));
      if (battle.ledger == Ledger::stored) keep_ledger.run_with(battle.id, kept_from);
      if (gifts) insert_gifts(battle.id, {&*gifts, 1});
    }
    Query(database(),
          "INSERT INTO marks VALUES (?1, ?2) ON CONFLICT (shard) DO UPDATE SET sequence = max(sequence, ?2)",
          shard, mark)
        .step();
  });
}

StoredResult ResultStore::checked_result(Query& row) const {
  if (row.bytes(0).size() != sizeof(BattleId))
    throw sqlite::DamagedFile(path_ + " is damaged: a key is not whole");
  const auto id = wire::decode<BattleId>(row.bytes(0));
  if (hash64(row.bytes(1)) == row.number(2)) {
    StoredResult result{row.number(3), read_battle(row.bytes(1)), row.number(4)};
    if (result.battle.id == id) return result;
    throw sqlite::DamagedFile(path_ + " is damaged: a result is under another's key");
  }
  throw DamagedRow(absl::StrCat("the result of ", to_string(id), " in ", path_, " is damaged"), {id});
}

std::optional<StoredResult> ResultStore::find(const BattleId& id) const {
  Query query(database(), "SELECT id, battle, checksum, sequence, kept_from FROM results WHERE id = ?", id);
  if (!query.step()) return std::nullopt;
  return checked_result(query);
}

std::vector<StoredResult> ResultStore::page(const LogId& shard, uint64_t after, size_t limit,
                                            size_t most_gifts) const {
  Query query(database(),
              "SELECT id, battle, checksum, sequence, kept_from FROM results "
              "WHERE shard = ? AND sequence > ? ORDER BY sequence LIMIT ?",
              shard, after, limit);
  std::vector<StoredResult> results;
  for (size_t gifts = 0; gifts < most_gifts && query.step();) {
    StoredResult& result = results.emplace_back(checked_result(query));
    if (result.battle.ledger != Ledger::stored) continue;
    GiftPage first = whole_page_at(result.battle.id, {});
    if (!first.next) gifts += result.gifts.emplace(std::move(first)).gifts.size();
  }
  return results;
}

void ResultStore::add_gifts(const BattleId& battle, std::span<const GiftPage> pages, WallMs kept_from) {
  change([&] {
    Query(database(), "INSERT OR IGNORE INTO ledgers VALUES (?, ?)", battle, kept_from).step();
    insert_gifts(battle, pages);
  });
}

void ResultStore::insert_gifts(const BattleId& battle, std::span<const GiftPage> pages) {
  Query insert(database(), "REPLACE INTO gifts VALUES (?, ?, ?, ?)");
  for (const GiftPage& page : pages) {
    const auto row = std::tie(kStoreFormat, page);
    insert.run_with(battle, page.from, row, checksum_of_page(battle, wire::encode(row)));
  }
}

std::optional<GiftPage> ResultStore::page_at(const BattleId& battle, const VoteId& id) const {
  if (!has_ledgers()) return std::nullopt;
  Query query(database(),
              "SELECT page, checksum FROM gifts WHERE battle = ? AND first <= ? ORDER BY first DESC LIMIT 1",
              battle, id);
  if (!query.step() || checksum_of_page(battle, query.bytes(0)) != query.number(1)) return std::nullopt;
  auto page = wire::decode<GiftPage>(query.bytes(0).substr(sizeof kStoreFormat));
  return page.covers(id) ? std::optional(std::move(page)) : std::nullopt;
}

GiftPage ResultStore::whole_page_at(const BattleId& battle, const VoteId& id) const {
  if (auto page = page_at(battle, id)) return std::move(*page);
  throw DamagedRow(absl::StrCat("the gifts of ", to_string(battle), " in ", path_, " are damaged"),
                   {battle, id});
}

GiftPage ResultStore::list_gifts(const BattleId& battle, const VoteId& from, size_t limit) const {
  GiftPage list{from, {}, from};
  while (list.next && list.gifts.size() < limit) {
    const GiftPage more = whole_page_at(battle, *list.next).slice(*list.next, limit - list.gifts.size());
    list.gifts.insert(list.gifts.end(), more.gifts.begin(), more.gifts.end());
    list.next = more.next;
  }
  return list;
}

std::vector<Gift> ResultStore::find_gifts(const BattleId& battle, std::vector<VoteId> ids) const {
  std::ranges::sort(ids, comes_before);
  std::vector<Gift> found;
  std::optional<GiftPage> page;
  for (const VoteId& id : ids) {
    if (!page || !page->covers(id)) page = whole_page_at(battle, id);
    if (const auto gift = page->seek(id); gift != page->gifts.end() && gift->id == id) found.push_back(*gift);
  }
  return found;
}

// A ledger goes after its result, so no result that can be read lacks one.
void ResultStore::prune(WallMs before, size_t limit) {
  if (oldest() >= before) return;
  change([&] {
    Query(database(),
          "DELETE FROM results WHERE rowid IN (SELECT rowid FROM results WHERE kept_from < ? LIMIT ?)",
          before, limit)
        .step();
    Query(database(),
          "DELETE FROM gifts WHERE rowid IN (SELECT gifts.rowid FROM ledgers CROSS JOIN gifts USING (battle) "
          "WHERE kept_from < ? AND battle NOT IN (SELECT id FROM results) ORDER BY kept_from LIMIT ?)",
          before, limit - database().number("SELECT changes()"))
        .step();
    Query(database(),
          "DELETE FROM ledgers WHERE rowid IN (SELECT rowid FROM ledgers WHERE kept_from < ? "
          "ORDER BY kept_from LIMIT ?) AND NOT EXISTS (SELECT 1 FROM gifts WHERE battle = ledgers.battle)",
          before, limit)
        .step();
    database().execute("PRAGMA incremental_vacuum");
  });
  if (oldest() >= before) give_space_back();
}

// A file from before format 4 can shrink only by being written anew, which is worth it once half is free.
void ResultStore::give_space_back() {
  sqlite::Database& file = database();
  if (file.number("PRAGMA freelist_count") > file.number("PRAGMA page_count") / 2)
    file.execute("PRAGMA auto_vacuum = INCREMENTAL; VACUUM");
  file.execute("PRAGMA wal_checkpoint(TRUNCATE)");
}

WallMs ResultStore::oldest() const {
  WallMs oldest = UINT64_MAX;
  const auto look = [&](const char* sql) {
    if (Query query(database(), sql); query.step()) oldest = std::min(oldest, query.number(0));
  };
  look("SELECT kept_from FROM results ORDER BY kept_from LIMIT 1");
  if (has_ledgers()) look("SELECT kept_from FROM ledgers ORDER BY kept_from LIMIT 1");
  return oldest;
}

// An index has no checksums, and a result that it has lost would pass for a battle that never was.
void ResultStore::scrub(size_t limit) {
  Query rows(database(),
             "SELECT id, battle, checksum, sequence, kept_from, rowid, "
             "rowid = (SELECT rowid FROM results AS keyed WHERE keyed.id = results.id) "
             "FROM results WHERE rowid > ? ORDER BY rowid LIMIT ?",
             std::exchange(scrubbed_row_, 0), limit);
  size_t count = 0;
  for (; rows.step(); ++count) {
    scrubbed_row_ = rows.number(5);
    if (rows.number(6) == 0) throw sqlite::DamagedFile(path_ + " is damaged: its index lacks a result");
    checked_result(rows);
  }
  if (count < limit) scrubbed_row_ = 0;
}

void ResultStore::set_aside() {
  database_.reset();
  // The file itself goes last. SQLite would play its log into a new one.
  for (const char* suffix : {"-shm", "-wal", ""}) {
    if (std::filesystem::exists(path_ + suffix))
      std::filesystem::rename(path_ + suffix, path_ + ".damaged" + suffix);
  }
}

}  // namespace duelcast
