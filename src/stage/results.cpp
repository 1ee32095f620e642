#include "stage/results.h"

#include <absl/strings/str_cat.h>
#include <sqlite3.h>

#include "base/hash.h"
#include "base/wire.h"
#include "stage/thaw.h"

namespace duelcast {
namespace {

// Covers the tables and the encoding of Battle. Rows of format 1 stay as they are, so each later one says its
// own.
constexpr uint8_t kStoreFormat = 4;
// A row of format 1 begins with its battle's epoch, which is never 0.
using RowHead = std::pair<Epoch, uint8_t>;
constexpr RowHead kRowHead{0, kStoreFormat};

constexpr const char* kSchema = R"(
  PRAGMA journal_mode = WAL;
  BEGIN;
  CREATE TABLE results (
    id BLOB PRIMARY KEY, shard BLOB, sequence INT, kept_from INT, battle BLOB, checksum INT);
  CREATE INDEX results_by_sequence ON results (shard, sequence);
  CREATE INDEX results_by_age ON results (kept_from);
  CREATE TABLE marks (shard BLOB PRIMARY KEY, sequence INT);
)";

void check(sqlite3* database, int status) {
  if (status != SQLITE_OK && status != SQLITE_ROW && status != SQLITE_DONE) {
    throw std::runtime_error(absl::StrCat("the result store failed: ", sqlite3_errmsg(database)));
  }
}

void execute(sqlite3* database, const std::string& sql) {
  check(database, sqlite3_exec(database, sql.c_str(), nullptr, nullptr, nullptr));
}

// One statement. Numbers are bound as numbers, and everything else in the wire encoding.
class Query {
 public:
  template <class... Values>
  Query(sqlite3* database, const char* sql, const Values&... values) : database_(database) {
    sqlite3_stmt* statement = nullptr;
    check(database, sqlite3_prepare_v2(database, sql, -1, &statement, nullptr));
    statement_.reset(statement);
    (bind(values), ...);
  }

  // Runs it with these values, which spares preparing it for each row.
  template <class... Values>
  void run_with(const Values&... values) {
    sqlite3_reset(statement_.get());
    bound_ = 0;
    (bind(values), ...);
    step();
  }

  // Whether it gave a row.
  bool step() {
    const int status = sqlite3_step(statement_.get());
    check(database_, status);
    return status == SQLITE_ROW;
  }
  uint64_t number(int column) { return sqlite3_column_int64(statement_.get(), column); }
  std::string_view bytes(int column) {
    const auto* data = static_cast<const char*>(sqlite3_column_blob(statement_.get(), column));
    return {data, static_cast<size_t>(sqlite3_column_bytes(statement_.get(), column))};
  }

 private:
  void bind(uint64_t number) { check(database_, sqlite3_bind_int64(statement_.get(), ++bound_, number)); }
  template <class T>
  void bind(const T& value) {
    const std::string bytes = wire::encode(value);
    check(database_,
          sqlite3_bind_blob64(statement_.get(), ++bound_, bytes.data(), bytes.size(), SQLITE_TRANSIENT));
  }

  sqlite3* database_;
  std::unique_ptr<sqlite3_stmt, int (*)(sqlite3_stmt*)> statement_{nullptr, sqlite3_finalize};
  int bound_ = 0;
};

// From a row that starts with a battle and its checksum. SQLite itself would not notice a flipped bit.
Battle checked_battle(Query& row) {
  if (hash64(row.bytes(0)) != row.number(1)) throw std::runtime_error("a stored result is damaged");
  wire::Reader reader(row.bytes(0));
  const auto head = reader.get<RowHead>();
  if (head == kRowHead) return reader.get<Battle>();
  if (head == frozen::format3::kRowHead) return frozen::thaw(reader.get<frozen::format1::Battle>());
  return frozen::thaw(wire::decode<frozen::format1::Battle>(row.bytes(0)));
}

uint64_t format_of(sqlite3* database) {
  Query query(database, "PRAGMA user_version");
  query.step();
  return query.number(0);
}

}  // namespace

ResultStore::ResultStore(const std::string& path) : database_(nullptr, sqlite3_close) {
  sqlite3* database = nullptr;
  const int status = sqlite3_open(path.c_str(), &database);
  database_.reset(database);
  check(database, status);
  execute(database, "PRAGMA synchronous = FULL");
  // IDs are random, so a catch-up touches their whole index again and again. Both are 32 MiB.
  execute(database, "PRAGMA cache_size = -32768; PRAGMA wal_autocheckpoint = 8192");
  const uint64_t format = format_of(database);
  if (format > kStoreFormat) {
    throw std::runtime_error(
        absl::StrCat(path, " has format ", format, ", and this build reads ", kStoreFormat));
  }
  // An existing store is opened without a write, so that a node can start on a full disk.
  if (format == 0)
    execute(database, absl::StrCat(kSchema, "PRAGMA user_version = ", kStoreFormat, "; COMMIT;"));
}

ResultStore ResultStore::copy() const {
  ResultStore target;
  sqlite3_backup* backup = sqlite3_backup_init(target.database_.get(), "main", database_.get(), "main");
  sqlite3_backup_step(backup, -1);
  check(target.database_.get(), sqlite3_backup_finish(backup));
  return target;
}

std::map<LogId, uint64_t> ResultStore::marks() const {
  std::map<LogId, uint64_t> marks;
  for (Query query(database_.get(), "SELECT shard, sequence FROM marks"); query.step();) {
    marks[wire::decode<LogId>(query.bytes(0))] = query.number(1);
  }
  return marks;
}

void ResultStore::add(const LogId& shard, std::span<const StoredResult> results, uint64_t mark) {
  sqlite3* database = database_.get();
  execute(database, "BEGIN");
  try {
    Query insert(database, "REPLACE INTO results VALUES (?, ?, ?, ?, ?, ?)");
    for (const auto& [sequence, battle, kept_from] : results) {
      const auto row = std::tie(kRowHead, battle);
      insert.run_with(battle.id, shard, sequence, kept_from, row, hash64(wire::encode(row)));
    }
    Query(database, "REPLACE INTO marks VALUES (?, ?)", shard, mark).step();
    if (format_of(database) != kStoreFormat)
      execute(database, absl::StrCat("PRAGMA user_version = ", kStoreFormat));
    execute(database, "COMMIT");
  } catch (const std::runtime_error&) {
    // After some failures SQLite has rolled back by itself, so this may fail too.
    sqlite3_exec(database, "ROLLBACK", nullptr, nullptr, nullptr);
    throw;
  }
}

std::optional<Battle> ResultStore::find(const BattleId& id) const {
  Query query(database_.get(), "SELECT battle, checksum FROM results WHERE id = ?", id);
  if (!query.step()) return std::nullopt;
  return checked_battle(query);
}

std::vector<StoredResult> ResultStore::page(const LogId& shard, uint64_t after, size_t limit) const {
  Query query(database_.get(),
              "SELECT battle, checksum, sequence, kept_from FROM results "
              "WHERE shard = ? AND sequence > ? ORDER BY sequence LIMIT ?",
              shard, after, limit);
  std::vector<StoredResult> results;
  while (query.step()) results.push_back({query.number(2), checked_battle(query), query.number(3)});
  return results;
}

void ResultStore::prune(WallMs before, size_t limit) {
  Query(database_.get(),
        "DELETE FROM results WHERE rowid IN (SELECT rowid FROM results WHERE kept_from < ? LIMIT ?)", before,
        limit)
      .step();
}

}  // namespace duelcast
