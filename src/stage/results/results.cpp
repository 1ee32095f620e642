#include "stage/results/results.h"

#include <absl/strings/str_cat.h>
#include <fmt/format.h>

#include <filesystem>
#include <set>

#include "base/hash.h"
#include "stage/results/marks.h"
#include "stage/state/thaw.h"

namespace duelcast {
namespace {

using sqlite::Query;
using stage::StoreMark;

// Rows stay in the format that they were written in, and begin with it. One of format 1 begins with its
// battle's epoch instead, which is never 0.
using RowHead = std::pair<Epoch, Format>;

// The ledger of a deleted result is kept from 0, and so from before this.
constexpr WallMs kDue = 1;

constexpr VoteId kLastId{UINT64_MAX, UINT64_MAX};

// As in format 1. See add_floors.
constexpr const char* kResultTables = R"(
  CREATE TABLE results (
    id BLOB PRIMARY KEY, shard BLOB, sequence INT, kept_from INT, battle BLOB, checksum INT);
  CREATE INDEX results_by_sequence ON results (shard, sequence);
  CREATE INDEX results_by_age ON results (kept_from);
  CREATE TABLE marks (shard BLOB PRIMARY KEY, sequence INT);
)";
// As in format 4.
constexpr const char* kLedgerTables = R"(
  CREATE TABLE ledgers (battle BLOB PRIMARY KEY, kept_from INT);
  CREATE INDEX ledgers_by_age ON ledgers (kept_from);
  CREATE TABLE gifts (battle BLOB, first BLOB, page BLOB, checksum INT, PRIMARY KEY (battle, first));
)";

// SQLite itself would not notice a flipped bit.
uint64_t checksum_of_page(const BattleId& battle, std::string_view page) {
  return hash64(page, hash64(wire::encode(battle)));
}

// Whether today's types read it.
bool has_todays_layout(std::string_view row) {
  if (row.size() < sizeof(Epoch) + sizeof(Format)) return false;
  const auto [epoch, format] = wire::decode<RowHead>(row);
  return epoch == 0 && format >= 5 && format <= kFormat;
}

// Before format 5 it covered only the battle.
uint64_t checksum_of_result(std::string_view row, uint64_t sequence, WallMs kept_from) {
  return has_todays_layout(row) ? hash64(row, mix64(sequence, kept_from)) : hash64(row);
}

// For the columns id, battle, checksum, sequence and kept_from.
bool is_whole(Query& row) {
  return checksum_of_result(row.bytes(1), row.number(3), row.number(4)) == row.number(2);
}

Battle read_battle(std::string_view row) {
  wire::Reader reader(row);
  const auto head = reader.get<RowHead>();
  if (has_todays_layout(row)) return reader.in_format(head.second).get<Battle>();
  if (head == frozen::format4::kRowHead) return frozen::thaw(reader.get<frozen::format4::Battle>());
  if (head == frozen::format3::kRowHead) return frozen::thaw(reader.get<frozen::format1::Battle>());
  return frozen::thaw(wire::decode<frozen::format1::Battle>(row));
}

bool has_column(sqlite::Database& file, std::string_view table, std::string_view column) {
  return file.number(
             fmt::format("SELECT count(*) FROM pragma_table_info('{}') WHERE name = '{}'", table, column)
                 .c_str()) > 0;
}

bool is_marked(sqlite::Database& file, Format least) {
  return std::ranges::any_of(std::array{"PRAGMA user_version", "PRAGMA application_id"},
                             [&](const char* mark) {
                               const uint64_t format = file.number(mark);
                               return format >= least && format <= kFormat;
                             });
}

void mark_with(sqlite::Database& file, Format format) {
  file.execute(fmt::format("PRAGMA user_version = {0}; PRAGMA application_id = {0}", format));
}

// Goes by the tables, since the numbers of the format have no checksum.
void bring_up_to_date(sqlite::Database& file) {
  const bool has_floors = has_column(file, "marks", "checksum");
  if (is_marked(file, kOldestFormat) && has_floors && has_column(file, "marks", "era")) return;
  const bool empty = file.number("SELECT count(*) FROM sqlite_schema") == 0;
  file.execute(empty ? absl::StrCat("PRAGMA auto_vacuum = INCREMENTAL; BEGIN;", kResultTables) : "BEGIN");
  if (file.number("SELECT count(*) FROM sqlite_schema WHERE name = 'gifts'") == 0)
    file.execute(kLedgerTables);
  for (const auto& [table, column] :
       {std::pair("ledgers", "serial"), {"ledgers", "closed_ms"}, {"marks", "era"}}) {
    if (!has_column(file, table, column))
      file.execute(fmt::format("ALTER TABLE {} ADD COLUMN {} INT", table, column));
  }
  if (!has_floors) stage::add_floors(file);
  mark_with(file, kOldestFormat);
  file.execute("COMMIT");
}

}  // namespace

uint64_t StoredResult::identity() const {
  return hash64(wire::encode(battle.id, battle.ballot.poll.serial, battle.closed_ms)) | 1U;
}

sqlite::Database& ResultStore::database() const {
  if (database_) return *database_;
  const std::filesystem::path folder = std::filesystem::path(path_).parent_path();
  if (!folder.empty()) create_directory(folder);
  auto opened = std::make_unique<sqlite::Database>(path_);
  // Earlier formats have a write-ahead log. Unless the lock is exclusive, SQLite maps that log's index into
  // memory, where a full disk is a SIGBUS. The timeout is for an operator who reads the file meanwhile.
  opened->execute("PRAGMA busy_timeout = 1000; PRAGMA locking_mode = EXCLUSIVE");
  // IDs are random, so a catch-up touches their whole index again and again. The cache is 32 MiB.
  opened->execute("PRAGMA synchronous = FULL; PRAGMA secure_delete = FAST; PRAGMA cache_size = -32768");
  // The format is written twice, so that a flipped bit does not pass for a later release.
  const uint64_t format = opened->number("PRAGMA user_version");
  if (format > kFormat && format == opened->number("PRAGMA application_id")) {
    throw Refusal(Code::unsupported,
                  absl::StrCat(path_, " has format ", format, ", and this build reads ", kFormat));
  }
  opened->execute("PRAGMA journal_mode = TRUNCATE; PRAGMA locking_mode = NORMAL");
  bring_up_to_date(*opened);
  return *(database_ = std::move(opened));
}

void ResultStore::change(const std::function<void()>& statements) {
  if (database().read_only()) database_.reset();
  database().execute("BEGIN");
  try {
    if (format_ > kOldestFormat && !is_marked(database(), format_)) mark_with(database(), format_);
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

std::map<LogId, ResultsMark> ResultStore::marks() const {
  std::map<LogId, ResultsMark> marks;
  for (const auto& [shard, mark] : stage::read_marks(database())) {
    stage::prove_result(database(), shard, mark, mark.sequence);
    marks[shard] = {mark.sequence, mark.era, mark.floor};
  }
  return marks;
}

void ResultStore::add(const LogId& shard, std::span<const StoredResult> results, uint64_t mark,
                      uint64_t dropped, Era era) {
  change([&] {
    StoreMark own = stage::read_marks(database())[shard];
    std::set<uint64_t> added;
    for (const StoredResult& result : results) {
      if (const auto earlier = other_with_id(result)) {
        const bool of_later_battle = result.battle.ballot.poll.serial > earlier->battle.ballot.poll.serial;
        if (!of_later_battle && earlier->sequence > dropped) continue;
        delete_results({{earlier->sequence, {earlier->battle.id, earlier->battle.ballot.poll.serial}}});
        own.floor = std::max(own.floor, earlier->sequence);
      }
      drop_earlier_ledger(result.battle.id, result.battle.ballot.poll.serial, kDue, result.battle.closed_ms);
      insert(result);
      added.insert(result.sequence);
    }
    uint64_t gap = mark;
    while (added.contains(gap)) --gap;
    if (gap > own.sequence) own.floor = gap;
    if (mark > own.sequence) std::tie(own.sequence, own.era) = std::pair(mark, era);
    stage::write_mark(database(), shard, own);
  });
}

void ResultStore::fill_in(const LogId& shard, std::vector<StoredResult> results, uint64_t dropped) {
  std::erase_if(results, [this](const StoredResult& result) { return find(result.battle.id).has_value(); });
  add(shard, results, 0, dropped);
  change([&] { stage::write_lowered(database(), shard, stage::read_marks(database())[shard]); });
}

void ResultStore::keep_from(const LogId& shard, const std::map<uint64_t, WallMs>& dates) {
  change([&] {
    for (const auto& [sequence, date] : dates) {
      for (const auto& [same, name] : names(shard, sequence - 1, sequence)) {
        std::optional<StoredResult> result = unless_damaged(name.battle);
        if (result && std::exchange(result->kept_from, date) < date) insert(*result);
      }
    }
  });
}

void ResultStore::insert(const StoredResult& result) {
  const auto& [sequence, battle, kept_from, gifts] = result;
  const std::string row = wire::encode_in(format_, RowHead{0, format_}, battle);
  Query(database(), "REPLACE INTO results VALUES (?, ?, ?, ?, ?, ?)", battle.id, battle.id.shard, sequence,
        kept_from, sqlite::Encoded{row}, checksum_of_result(row, sequence, kept_from))
      .step();
  if (battle.ledger != Ledger::stored) return;
  Query(database(), "REPLACE INTO ledgers (battle, kept_from, serial, closed_ms) VALUES (?, ?, ?, ?)",
        battle.id, kept_from, battle.ballot.poll.serial, battle.closed_ms)
      .step();
  if (gifts) insert_gifts(battle.id, {&*gifts, 1});
}

// A damaged row is there to be replaced.
std::optional<StoredResult> ResultStore::other_with_id(const StoredResult& result) const {
  std::optional<StoredResult> found = unless_damaged(result.battle.id);
  return found && found->sequence != result.sequence ? found : std::nullopt;
}

std::optional<StoredResult> ResultStore::unless_damaged(const BattleId& id) const {
  try {
    return find(id);
  } catch (const DamagedRow&) {
    return std::nullopt;
  }
}

BattleId ResultStore::key_of(std::string_view column) const {
  if (column.size() != sizeof(BattleId)) throw database().damage("a key is not whole");
  return wire::decode<BattleId>(column);
}

StoredResult ResultStore::checked_result(Query& row) const {
  const BattleId id = key_of(row.bytes(0));
  if (is_whole(row)) {
    StoredResult result{row.number(3), read_battle(row.bytes(1)), row.number(4)};
    if (result.battle.id == id) return result;
    throw database().damage("a result is under another's key");
  }
  throw DamagedRow(absl::StrCat("the result of ", to_string(id), " in ", path_, " is damaged"), {id});
}

std::optional<StoredResult> ResultStore::find(const BattleId& id) const {
  Query query(database(), "SELECT id, battle, checksum, sequence, kept_from FROM results WHERE id = ?", id);
  if (!query.step()) return std::nullopt;
  return checked_result(query);
}

ResultStore::Stretch ResultStore::stretch(const LogId& shard, uint64_t up_to, size_t limit) const {
  Stretch stretch;
  for (Query row(database(),
                 "SELECT id, battle, checksum, sequence, kept_from FROM results "
                 "WHERE shard = ? AND sequence <= ? ORDER BY sequence DESC LIMIT ?",
                 shard, up_to, limit);
       row.step();) {
    if (--limit == 0) stretch.lowest = row.number(3);
    if (!is_whole(row)) continue;
    stretch.identities[row.number(3)] = checked_result(row).identity();
    stretch.dates[row.number(3)] = row.number(4);
  }
  return stretch;
}

ResultStore::Names ResultStore::names(const LogId& shard, uint64_t after, uint64_t up_to,
                                      size_t limit) const {
  Names names;
  for (Query row(database(),
                 "SELECT id, battle, checksum, sequence, kept_from FROM results "
                 "WHERE shard = ? AND sequence > ? AND sequence <= ? ORDER BY sequence LIMIT ?",
                 shard, after, up_to, limit);
       row.step();) {
    const uint64_t serial = is_whole(row) ? checked_result(row).battle.ballot.poll.serial : 0;
    names.emplace_back(row.number(3), FinalName{key_of(row.bytes(0)), serial});
  }
  return names;
}

void ResultStore::prove(const LogId& shard, uint64_t sequence) const {
  stage::prove_result(database(), shard, stage::read_marks(database())[shard], sequence);
}

std::vector<StoredResult> ResultStore::page(const LogId& shard, uint64_t after, size_t limit,
                                            size_t most_bytes, uint64_t up_to) const {
  StoreMark mark = stage::read_marks(database())[shard];
  mark.sequence = std::min(mark.sequence, up_to);
  Query query(database(),
              "SELECT id, battle, checksum, sequence, kept_from FROM results "
              "WHERE shard = ? AND sequence > ? AND sequence <= ? ORDER BY sequence",
              shard, after, mark.sequence);
  std::vector<StoredResult> results;
  uint64_t next = std::max(after, mark.floor) + 1;
  for (size_t bytes = 0; bytes < most_bytes && results.size() < limit;) {
    if (!query.step()) {
      if (next <= mark.sequence) throw database().damage("it lacks a result");
      break;
    }
    StoredResult& result = results.emplace_back(checked_result(query));
    if (result.battle.id.shard != shard || (result.sequence > mark.floor && result.sequence != next++))
      throw database().damage("it lacks a result");
    bytes += query.bytes(1).size();
    if (result.battle.ledger != Ledger::stored) continue;
    std::optional<GiftPage> first = page_at(result.battle.id, {});
    if (first && !first->next) bytes += sizeof(Gift) * result.gifts.emplace(std::move(*first)).gifts.size();
  }
  return results;
}

void ResultStore::add_gifts(std::span<const LedgerPart> parts, WallMs kept_from, WallMs due_before) {
  change([&] {
    Query keep_ledger(
        database(),
        "INSERT OR IGNORE INTO ledgers (battle, kept_from, serial, closed_ms) VALUES (?, ?, ?, ?)");
    for (const auto& [battle, serial, pages, closed_ms] : parts) {
      drop_earlier_ledger(battle, serial, due_before, closed_ms);
      keep_ledger.run_with(battle, kept_from, serial, closed_ms);
      insert_gifts(battle, pages);
    }
  });
}

// Whatever this store has dropped, or never had, is at or below its floor.
void ResultStore::mend(const StoredResult& result) {
  const LogId& shard = result.battle.id.shard;
  if (result.sequence > stage::read_marks(database())[shard].floor || has_row_of(result))
    add(shard, {&result, 1}, 0);
}

// If the row's sequence is what is damaged, its checksum tells.
bool ResultStore::has_row_of(const StoredResult& result) const {
  Query row(database(), "SELECT sequence, battle, kept_from, checksum FROM results WHERE id = ?",
            result.battle.id);
  if (!row.step()) return false;
  return row.number(0) == result.sequence ||
         (has_todays_layout(row.bytes(1)) &&
          checksum_of_result(row.bytes(1), result.sequence, row.number(2)) == row.number(3));
}

void ResultStore::mend_gifts(const StoredRow& row, const GiftPage& page) {
  change([&] {
    if (Query(database(), "SELECT 1 FROM ledgers WHERE battle = ? AND coalesce(serial, 0) = ?", row.battle,
              row.serial)
            .step())
      insert_gifts(row.battle, {&page, 1});
  });
}

// See has_earlier_ledger.
std::optional<GiftPage> ResultStore::page_for(const StoredRow& row) const {
  const bool other = Query(database(),
                           "SELECT 1 FROM ledgers WHERE battle = ?1 AND "
                           "(coalesce(serial, kept_from) < ?2 OR ?3 != 0 AND closed_ms != ?3)",
                           row.battle, row.serial, row.closed_ms)
                         .step();
  return other ? std::nullopt : page_at(row.battle, *row.gift);
}

// The last page is written last.
bool ResultStore::has_ledger(const BattleId& battle, uint64_t serial, WallMs due_before,
                             WallMs closed_ms) const {
  return page_at(battle, kLastId) && !has_earlier_ledger(battle, serial, due_before, closed_ms);
}

// A lower serial tells by itself, since this member may not have heard of the drop. Otherwise its result is
// due to be dropped, or it never had one, as a log that went back has forgotten its battle or its close.
// Format 4 stored no serial. Those of later battles are wall times, and its own were far smaller.
bool ResultStore::has_earlier_ledger(const BattleId& battle, uint64_t serial, WallMs due_before,
                                     WallMs closed_ms) const {
  return Query(database(),
               "SELECT 1 FROM ledgers WHERE battle = ?1 AND (coalesce(serial, kept_from) < ?2 OR "
               "serial != ?2 AND kept_from < ?3 OR "
               "?4 != 0 AND closed_ms != ?4 AND NOT EXISTS (SELECT 1 FROM results WHERE id = ?1))",
               battle, serial, due_before, closed_ms)
      .step();
}

void ResultStore::drop_earlier_ledger(const BattleId& battle, uint64_t serial, WallMs due_before,
                                      WallMs closed_ms) {
  if (!has_earlier_ledger(battle, serial, due_before, closed_ms)) return;
  Query(database(), "DELETE FROM gifts WHERE battle = ?", battle).step();
  Query(database(), "DELETE FROM ledgers WHERE battle = ?", battle).step();
}

void ResultStore::insert_gifts(const BattleId& battle, std::span<const GiftPage> pages) {
  Query query(database(), "REPLACE INTO gifts VALUES (?, ?, ?, ?)");
  for (const GiftPage& page : pages) {
    const std::string row = wire::encode_in(format_, format_, page);
    query.run_with(battle, page.from, sqlite::Encoded{row}, checksum_of_page(battle, row));
  }
}

std::optional<GiftPage> ResultStore::page_at(const BattleId& battle, const VoteId& id) const {
  Query query(database(),
              "SELECT page, checksum FROM gifts WHERE battle = ? AND first <= ? ORDER BY first DESC LIMIT 1",
              battle, id);
  if (!query.step() || checksum_of_page(battle, query.bytes(0)) != query.number(1)) return std::nullopt;
  wire::Reader reader(query.bytes(0));
  auto page = reader.in_format(reader.get<Format>()).get<GiftPage>();
  return page.covers(id) ? std::optional(std::move(page)) : std::nullopt;
}

StoredRow ResultStore::gift_row(const BattleId& battle, const VoteId& id) const {
  Query ledger(database(), "SELECT serial, closed_ms FROM ledgers WHERE battle = ?", battle);
  return ledger.step() ? StoredRow{battle, id, ledger.number(0), ledger.number(1)} : StoredRow{battle, id};
}

GiftPage ResultStore::whole_page_at(const BattleId& battle, const VoteId& id) const {
  if (auto page = page_at(battle, id)) return std::move(*page);
  throw DamagedRow(absl::StrCat("the gifts of ", to_string(battle), " in ", path_, " are damaged"),
                   gift_row(battle, id));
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

// Results come in the order of time, so one that is due vouches for those before it. But a clock may also
// have been behind, so it never vouches for one that looks too young.
ResultStore::Aging ResultStore::age(const LogId& shard, Aging aging, WallMs due_before, WallMs now,
                                    size_t limit) const {
  aging.held_from = 0;
  for (Query row(database(),
                 "SELECT sequence, kept_from FROM results WHERE shard = ? AND sequence > ? "
                 "ORDER BY sequence LIMIT ?",
                 shard, aging.read, limit);
       aging.held_from == 0 && row.step();) {
    const auto [sequence, kept_from] = std::pair(row.number(0), row.number(1));
    if (kept_from < due_before) {
      aging = {.due = sequence, .read = sequence};
    } else if (kept_from > now) {
      aging.read = sequence;
      aging.passed_over = std::min(aging.passed_over, kept_from);
    } else {
      aging.held_from = kept_from;
    }
  }
  return aging;
}

bool ResultStore::prune(const Names& results, WallMs due_before, size_t limit, const Serials& awaited) {
  due_before = std::max(due_before, kDue);
  if (results.empty() && stray_ledgers(due_before, 1, awaited).empty()) {
    give_space_back();
    return false;
  }
  limit -= std::min(limit, results.size());
  change([&] {
    delete_results(results);
    for (const BattleId& battle : stray_ledgers(due_before, limit, awaited)) {
      if (limit > 0) limit = delete_ledger(battle, limit);
    }
    database().execute("PRAGMA incremental_vacuum");
  });
  return true;
}

// The index of sequences has no checksum, so each row must agree with it.
void ResultStore::delete_results(const Names& results) {
  std::map<LogId, StoreMark> marks = stage::read_marks(database());
  Query drop(database(), "DELETE FROM results WHERE id = ? AND +sequence = ?");
  Query release(database(), "UPDATE ledgers SET kept_from = 0 WHERE battle = ?1 AND serial = ?2");
  for (const auto& [sequence, name] : results) {
    drop.run_with(name.battle, sequence);
    if (database().number("SELECT changes()") == 0) continue;
    release.run_with(name.battle, name.serial);
    StoreMark& mark = marks[name.battle.shard];
    mark.floor = std::clamp(sequence, mark.floor, mark.sequence);
  }
  for (const auto& [shard, mark] : marks) stage::write_mark(database(), shard, mark);
}

// A ledger goes after its result, so no result that can be read lacks one.
std::vector<BattleId> ResultStore::stray_ledgers(WallMs due_before, size_t limit,
                                                 const Serials& awaited) const {
  std::vector<BattleId> battles;
  for (Query row(database(),
                 "SELECT battle FROM ledgers WHERE kept_from < ? AND battle NOT IN (SELECT id FROM results) "
                 "ORDER BY kept_from",
                 due_before);
       battles.size() < limit && row.step();) {
    const BattleId id = key_of(row.bytes(0));
    if (!awaited.contains(id) || has_earlier_ledger(id, awaited.at(id), due_before, 0)) battles.push_back(id);
  }
  return battles;
}

// Its last page goes first, so what is left does not pass for whole.
size_t ResultStore::delete_ledger(const BattleId& battle, size_t limit) {
  Query(database(),
        "DELETE FROM gifts WHERE rowid IN (SELECT rowid FROM gifts WHERE battle = ? ORDER BY first DESC "
        "LIMIT ?)",
        battle, limit)
      .step();
  limit -= database().number("SELECT changes()");
  if (limit > 0) Query(database(), "DELETE FROM ledgers WHERE battle = ?", battle).step();
  return limit;
}

// A file from before format 4 can shrink only by being written anew, which is worth it once half is free.
// That takes a copy and a journal of what is left, and must leave room for the logs.
void ResultStore::give_space_back() {
  sqlite::Database& file = database();
  const uint64_t free_pages = file.number("PRAGMA freelist_count");
  const uint64_t used_pages = file.number("PRAGMA page_count") - free_pages;
  if (free_pages > used_pages &&
      std::filesystem::space(path_).available > 3 * used_pages * file.number("PRAGMA page_size"))
    file.execute("PRAGMA auto_vacuum = INCREMENTAL; VACUUM");
}

// An index has no checksums. Each row vouches for the one before it, and the mark for the last.
bool ResultStore::scrub(size_t limit) {
  std::map<LogId, StoreMark> marks = stage::read_marks(database());
  for (const auto& [shard, mark] : marks) stage::prove_result(database(), shard, mark, mark.sequence);
  Query rows(database(),
             "SELECT id, battle, checksum, sequence, kept_from, rowid, "
             "rowid = (SELECT rowid FROM results AS keyed WHERE keyed.id = results.id) "
             "FROM results WHERE rowid > ? ORDER BY rowid LIMIT ?",
             std::exchange(scrubbed_row_, 0), limit);
  size_t count = 0;
  size_t pages = 0;
  for (; rows.step(); ++count) {
    scrubbed_row_ = rows.number(5);
    if (rows.number(6) == 0) throw database().damage("its index lacks a result");
    const StoredResult result = checked_result(rows);
    const LogId& shard = result.battle.id.shard;
    stage::prove_result(database(), shard, marks[shard], result.sequence - 1);
    std::optional<VoteId> from = std::exchange(scrubbed_gift_, {});
    for (; from && result.battle.ledger == Ledger::stored;
         from = whole_page_at(result.battle.id, *from).next) {
      if (++pages <= limit) continue;
      scrubbed_gift_ = *from;
      --scrubbed_row_;
      return false;
    }
  }
  if (count < limit) scrubbed_row_ = 0;
  return count < limit;
}

void ResultStore::set_aside() {
  database_.reset();
  // The file itself goes last. SQLite would play its log into a new one.
  for (const char* suffix : {"-journal", "-shm", "-wal", ""}) {
    if (std::filesystem::exists(path_ + suffix))
      std::filesystem::rename(path_ + suffix, path_ + ".damaged" + suffix);
  }
}

}  // namespace duelcast
