// How far a result store has each shard's results. A mark is the proof that a battle never was, so it has a
// checksum, and counts only while the rows bear it out.
#pragma once

#include <map>

#include "contracts/model/battle.h"
#include "stage/results/sqlite.h"
#include "stage/state/eras.h"

namespace duelcast::stage {

// The store has every result above `floor`, up to `sequence`. Others may have been dropped.
struct StoreMark {
  uint64_t sequence = 0;
  uint64_t floor = 0;
  Era era = 0;
};

// These throw sqlite::DamagedFile.
std::map<LogId, StoreMark> read_marks(sqlite::Database& file);
// If the mark covers that result, both indexes must find it.
void prove_result(sqlite::Database& file, const LogId& shard, const StoreMark& mark, uint64_t sequence);

void write_mark(sqlite::Database& file, const LogId& shard, const StoreMark& mark);
// Writes the mark, with its floor brought down to the last gap in the rows.
void write_lowered(sqlite::Database& file, const LogId& shard, StoreMark mark);
// For a file from before format 5. Each floor is the shard's last gap.
void add_floors(sqlite::Database& file);

}  // namespace duelcast::stage
