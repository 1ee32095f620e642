#include "check/packing.h"

#include <fmt/format.h>

#include <algorithm>
#include <span>

#include "base/wire.h"

namespace duelcast::check {
namespace {

constexpr uint8_t kRecordVersion = 8;

// Whether `index` passes every check of the bar that the indexes around it pass.
bool implied_by(const IndexRecord& before, const IndexRecord& index, const IndexRecord& after) {
  const auto shown = [](const IndexRecord& record) {
    return std::tie(record.header.counts, record.header.phase, record.header.flags);
  };
  const bool counts_down =
      index.header.countdown <= before.header.countdown &&
      index.header.countdown + index.header.index >= before.header.countdown + before.header.index;
  return counts_down && index.first_bridged == 0 && index.cut_from <= after.cut_from &&
         shown(before) == shown(index) && shown(index) == shown(after) &&
         before.first_received <= index.first_received && index.fresh_at <= after.fresh_at;
}

// Numbers of one kind, each as its difference from a number that predicts it.
struct Column {
  std::vector<uint64_t> steps;
  uint64_t read = 0;

  void put(uint64_t value, uint64_t base = 0) {
    const uint64_t step = value - base;
    steps.push_back((step << 1U) ^ -(step >> 63U));
  }
  uint64_t get(uint64_t base = 0) {
    if (read >= steps.size()) throw Refusal(Code::malformed, "a column of the record is too short");
    const uint64_t step = steps[read++];
    return base + ((step >> 1U) ^ -(step & 1U));
  }
};

// The bulk of all battles' records.
struct Columns {
  // The indexes, with zeros for the numbers that are in the columns.
  std::vector<IndexRecord> shells;
  Column sizes, indexes, countdowns, cuts, receipts, lags, bridges, dates, counts, keys, amounts;
  std::vector<uint32_t> hashes;
};

// Calls `move` for each number of an index, with its column and the number that predicts it.
template <class Move>
void for_each_number(Columns& columns, IndexRecord& index, const IndexRecord& last, Move move) {
  CutHeader& header = index.header;
  const std::vector<uint64_t>& counts = last.header.counts;
  move(columns.indexes, header.index, last.header.index);
  move(columns.countdowns, header.countdown, last.header.countdown);
  move(columns.cuts, header.cut_ms, last.header.cut_ms);
  move(columns.receipts, index.first_received, last.first_received);
  move(columns.lags, index.fresh_at, last.fresh_at);
  move(columns.bridges, index.first_bridged, last.first_bridged);
  move(columns.dates, index.cut_from, last.cut_from);
  for (size_t host = 0; host < header.counts.size(); ++host) {
    move(columns.counts, header.counts[host], host < counts.size() ? counts[host] : 0);
  }
}

std::array<Series*, 4> series_of(BattleRecord& battle) {
  return {&battle.sent, &battle.saved, &battle.rejected, &battle.finals_shown};
}

void pack(BattleRecord& battle, Columns& columns) {
  columns.sizes.put(battle.indexes.size());
  IndexRecord last;
  for (auto& [number, index] : std::exchange(battle.indexes, {})) {
    IndexRecord shell{index.header, index.first_received, index.fresh_at, index.first_bridged,
                      index.cut_from};
    shell.fresh_edge = index.fresh_edge;
    shell.copies = std::move(index.copies);
    std::ranges::sort(shell.copies, {}, &Copy::layout);
    for (Copy& copy : shell.copies) columns.hashes.push_back(std::exchange(copy.hash, 0));
    for_each_number(columns, shell, last, [](Column& column, uint64_t& value, uint64_t base) {
      column.put(std::exchange(value, 0), base);
    });
    columns.shells.push_back(std::move(shell));
    last = std::move(index);
  }
  for (Series* series : series_of(battle)) {
    columns.sizes.put(series->amounts.size());
    uint64_t last_key = 0;
    for (const auto& [key, amount] : std::exchange(series->amounts, {})) {
      columns.keys.put(key, std::exchange(last_key, key));
      columns.amounts.put(amount);
    }
  }
}

// `shells` and `hashes` are what is left of those of the columns.
void unpack(BattleRecord& battle, Columns& columns, std::span<IndexRecord>& shells,
            std::span<uint32_t>& hashes) {
  const auto take = [](auto& rest) -> auto& {
    if (rest.empty()) throw Refusal(Code::malformed, "the record lacks an index or a hash");
    return std::exchange(rest, rest.subspan(1)).front();
  };
  const IndexRecord none;
  const IndexRecord* last = &none;
  for (uint64_t left = columns.sizes.get(); left > 0; --left) {
    IndexRecord& index = take(shells);
    for (Copy& copy : index.copies) copy.hash = take(hashes);
    for_each_number(columns, index, *last,
                    [](Column& column, uint64_t& value, uint64_t base) { value = column.get(base); });
    const Index number = index.header.index;
    last = &battle.indexes.emplace(number, std::move(index)).first->second;
  }
  for (Series* series : series_of(battle)) {
    uint64_t key = 0;
    for (uint64_t left = columns.sizes.get(); left > 0; --left) {
      key = columns.keys.get(key);
      series->amounts[key] = columns.amounts.get();
    }
  }
}

}  // namespace

void prune_unshared(BattleRecord& battle) {
  absl::btree_map<Index, IndexRecord> kept;
  for (auto place = battle.indexes.begin(); place != battle.indexes.end(); ++place) {
    auto& [number, index] = *place;
    if (std::ranges::count(battle.samples, number, &Sample::index) == 0) {
      battle.pruned_copies += std::exchange(index.copies, {}).size();
      const auto next = std::next(place);
      const bool inner = !kept.empty() && next != battle.indexes.end();
      if (inner && implied_by(kept.rbegin()->second, index, next->second)) continue;
    }
    kept.emplace(number, std::move(index));
  }
  battle.indexes = std::move(kept);
}

std::string encode_record(Record record) {
  Columns columns;
  for (auto& [id, battle] : record.battles) pack(battle, columns);
  return wire::encode(kRecordVersion, record, columns);
}

Record decode_record(std::string_view bytes) {
  wire::Reader reader(bytes);
  if (const auto version = reader.get<uint8_t>(); version != kRecordVersion) {
    throw Refusal(Code::unsupported,
                  fmt::format("the record has version {}, not {}", version, kRecordVersion));
  }
  auto record = reader.get<Record>();
  auto columns = reader.get<Columns>();
  std::span<IndexRecord> shells(columns.shells);
  std::span<uint32_t> hashes(columns.hashes);
  for (auto& [id, battle] : record.battles) unpack(battle, columns, shells, hashes);
  return record;
}

}  // namespace duelcast::check
