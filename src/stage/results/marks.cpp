#include "stage/results/marks.h"

#include "base/hash.h"

namespace duelcast::stage {
namespace {

using sqlite::Query;

// Format 5 had the same for era 0.
uint64_t checksum_of_mark(std::string_view shard, const StoreMark& mark) {
  return hash64(shard, hash64(wire::encode(mark.sequence, mark.floor)) + mark.era);
}

}  // namespace

std::map<LogId, StoreMark> read_marks(sqlite::Database& file) {
  std::map<LogId, StoreMark> marks;
  for (Query row(file, "SELECT shard, sequence, floor, checksum, era FROM marks"); row.step();) {
    const StoreMark mark{row.number(1), row.number(2), row.number(4)};
    if (checksum_of_mark(row.bytes(0), mark) != row.number(3)) throw file.damage("a mark has changed");
    marks[wire::decode<LogId>(row.bytes(0))] = mark;
  }
  return marks;
}

void prove_result(sqlite::Database& file, const LogId& shard, const StoreMark& mark, uint64_t sequence) {
  if (sequence <= mark.floor || sequence > mark.sequence) return;
  Query row(file,
            "SELECT 1 FROM results WHERE shard = ? AND sequence = ? "
            "AND rowid = (SELECT rowid FROM results AS keyed WHERE keyed.id = results.id)",
            shard, sequence);
  if (!row.step()) throw file.damage("it lacks a result");
}

void write_mark(sqlite::Database& file, const LogId& shard, const StoreMark& mark) {
  Query(file, "REPLACE INTO marks (shard, sequence, floor, checksum, era) VALUES (?, ?, ?, ?, ?)", shard,
        mark.sequence, mark.floor, checksum_of_mark(wire::encode(shard), mark), mark.era)
      .step();
}

void write_lowered(sqlite::Database& file, const LogId& shard, StoreMark mark) {
  Query row(file, "SELECT sequence FROM results WHERE shard = ? AND sequence <= ? ORDER BY sequence DESC",
            shard, mark.floor);
  while (row.step() && row.number(0) == mark.floor) --mark.floor;
  write_mark(file, shard, mark);
}

void add_floors(sqlite::Database& file) {
  std::map<LogId, uint64_t> marks;
  for (Query row(file, "SELECT shard, sequence FROM marks"); row.step();) {
    if (row.bytes(0).size() == sizeof(LogId)) marks[wire::decode<LogId>(row.bytes(0))] = row.number(1);
  }
  file.execute(
      "DELETE FROM marks; ALTER TABLE marks ADD COLUMN floor INT; ALTER TABLE marks ADD COLUMN checksum INT");
  for (const auto& [shard, sequence] : marks) write_lowered(file, shard, {sequence, sequence});
}

}  // namespace duelcast::stage
