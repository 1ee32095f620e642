#include "stage/lanes/lane_choice.h"

#include <algorithm>
#include <ranges>

#include "contracts/placement/homes.h"
#include "contracts/placement/ways.h"

namespace duelcast {

LaneChoice::LaneChoice(Node& node, Leaders& leaders) : Part(node), leaders_(leaders) {
  watch_.set_soon();
  leaders.listen([this](CellNumber /*cell*/) {
    if (!waiting_.empty()) review_.set_soon();
  });
}

std::vector<LogId> LaneChoice::pick(LogNumber shard, uint64_t turn) {
  std::vector<const Cell*> cells = cells_for(shard, turn);
  std::ranges::stable_partition(cells, [this](const Cell* cell) { return own_.contains(cell->number); });
  auto found = std::ranges::find_if(cells, [this](const Cell* cell) {
    return own_.contains(cell->number) && is_whole(*cell) && works(*cell);
  });
  if (found == cells.end())
    found = std::ranges::find_if(cells, [this](const Cell* cell) { return works(*cell); });
  if (found == cells.end())
    found = std::ranges::find_if(cells, [this](const Cell* cell) {
      return leaders_.epoch(cell->number) != 0 && !leaders_.doubts_epoch(cell->number);
    });
  if (found == cells.end()) return {};
  return lanes_in(**found, tally::lanes_of_battle(**found, node_.settings()));
}

std::vector<LogId> LaneChoice::lanes_in(const Cell& cell, size_t count) {
  // The members take turns to lead a cell's logs, so any beyond a whole round would burden one twice.
  const size_t size = cell.members.size();
  const size_t all = leaders_.logs(cell.number);
  const size_t logs = all > size ? all - all % size : all;
  std::vector<LogId> lanes(std::clamp<size_t>(count, 1, logs));
  uint64_t log = node_.world().random() % logs;
  for (LogId& lane : lanes)
    lane = {leaders_.epoch(cell.number), cell.number, static_cast<LogNumber>(log++ % logs)};
  return lanes;
}

LaneChoice::Stretch LaneChoice::stretch_of(LogNumber shard) const {
  std::vector<const Cell*> cells;
  uint64_t shards = 0;
  uint64_t position = shard;
  for (const auto& [number, cell] : node_.fleet().cells()) {
    if (node_.fleet().homes().is_abroad(node_.id(), number)) continue;
    if (cell.role == Role::tally) {
      cells.push_back(&cell);
    } else if (number == node_.self().cell || !cell.draining) {
      shards += cell.logs;
      if (number < node_.self().cell) position += cell.logs;
    }
  }
  if (!std::ranges::all_of(cells, &Cell::draining))
    std::erase_if(cells, [](const Cell* cell) { return cell->draining; });
  return {std::move(cells), shards, position};
}

size_t LaneChoice::Stretch::first(uint64_t turn) const {
  if (cells.front()->draining) return 0;
  const size_t serving = cells.size();
  // The shard's stretch has `serving` steps, each of which lies in one cell.
  const size_t step = position * serving + turn / 2 % serving;
  return (step / shards + turn % 2) % serving;
}

std::vector<const Cell*> LaneChoice::cells_for(LogNumber shard, uint64_t turn) const {
  Stretch stretch = stretch_of(shard);
  std::vector<const Cell*>& cells = stretch.cells;
  if (!cells.empty()) std::ranges::rotate(cells, cells.begin() + static_cast<ptrdiff_t>(stretch.first(turn)));
  return std::move(cells);
}

bool LaneChoice::works(const Cell& cell) {
  for (LogNumber log = 0; log < cell.logs; ++log) {
    if (leaders_.leader({0, cell.number, log}) != NodeId::none) return true;
  }
  return false;
}

bool LaneChoice::is_led(const Cell& cell) {
  return std::ranges::any_of(std::views::iota(LogNumber{0}, cell.logs), [&](LogNumber log) {
    return leaders_.reader({0, cell.number, log}) != NodeId::none;
  });
}

// A follower's word will do, since votes go round a cut link.
bool LaneChoice::is_whole(const Cell& cell) {
  for (LogNumber log = 0; log < leaders_.logs(cell.number); ++log) {
    if (leaders_.reader({0, cell.number, log}) == NodeId::none) return false;
  }
  return true;
}

bool LaneChoice::any_has_room() {
  for (const CellNumber number : own_) {
    const Cell* cell = node_.fleet().find_cell(number);
    if (cell == nullptr || cell->draining || !is_whole(*cell)) continue;
    for (LogNumber log = 0; log < cell->logs; ++log) {
      if (leaders_.room({0, number, log}) == LogRoom::plenty) return true;
    }
  }
  return false;
}

void LaneChoice::await(Waiting waiting) {
  std::erase_if(waiting.cells, [&](CellNumber cell) { return !leaders_.confirming(cell, waiting.since); });
  if (waiting.cells.empty()) return waiting.then();
  waiting_.push_back(std::move(waiting));
  review_.set_by(node_.now() + World::kLinkSilence / 4);
}

void LaneChoice::review() {
  for (Waiting& waiting : std::exchange(waiting_, {})) await(std::move(waiting));
}

void LaneChoice::watch() {
  const Fleet& fleet = node_.fleet();
  own_.clear();
  for (LogNumber shard = 0; shard < fleet.find_cell(node_.self().cell)->logs; ++shard) {
    const Stretch stretch = stretch_of(shard);
    for (uint64_t turn = 0; turn < 2 * stretch.cells.size(); ++turn)
      own_.insert(stretch.cells[stretch.first(turn)]->number);
  }
  leaders_.keep({own_.begin(), own_.end()});
}

}  // namespace duelcast
