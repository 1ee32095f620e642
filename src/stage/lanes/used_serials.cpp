#include "stage/lanes/used_serials.h"

#include "contracts/messages/tally.h"

namespace duelcast {
namespace {

constexpr Duration kAskAgain = 100ms;

}  // namespace

UsedSerials::UsedSerials(Node& node, Leaders& leaders, const LaneChoice& choice)
    : node_(node), leaders_(leaders), choice_(choice) {
  node.on<tally::SerialsTold>([this](NodeId /*from*/, const tally::SerialsTold& told) {
    if (told.request != request_) return;
    unused_[told.lane] = told.unused;
    for (const auto& [shard, serial] : told.forgotten_below) {
      uint64_t& mark = forgotten_below_[{told.lane.cell, shard}];
      mark = std::max(mark, serial);
    }
  });
  leaders.listen([this](CellNumber /*cell*/) {
    if (doubts_) timer_.set_soon();
  });
}

void UsedSerials::doubt() {
  doubts_ = true;
  request_ = node_.world().random();
  unused_.clear();
  forgotten_below_.clear();
  timer_.set_soon();
}

std::optional<uint64_t> UsedSerials::first_unused(std::span<const LogId> lanes) {
  if (!doubts_) return 0;
  for (const LogId& lane : lanes) {
    if (unused_.contains(lane)) continue;
    further_cells_.insert(lane.cell);
    timer_.set_soon();
    return std::nullopt;
  }
  // The battle may spill to any lane, but not to one that has forgotten its serial.
  uint64_t unused = 0;
  for (const auto& [lane, told] : unused_) unused = std::max(unused, told);
  return unused;
}

// Even without a doubt, as this member may have started from a snapshot that covers one.
bool UsedSerials::has_told(CellNumber cell) {
  for (LogNumber log = 0; log < leaders_.logs(cell); ++log) {
    const LogId lane{leaders_.epoch(cell), cell, log};
    if (has_told(lane) || leaders_.reader(lane) == NodeId::none) continue;
    further_cells_.insert(cell);
    timer_.set_soon();
    return false;
  }
  return true;
}

std::optional<std::vector<CellNumber>> UsedSerials::cells_that_told(bool reopened) const {
  if (!doubts_ && !reopened) return std::nullopt;
  std::map<CellNumber, size_t> lanes;
  for (const auto& [lane, unused] : unused_) ++lanes[lane.cell];
  std::vector<CellNumber> cells;
  for (const auto& [number, told] : lanes) {
    const Cell* cell = node_.fleet().find_cell(number);
    if (cell != nullptr && told >= cell->logs) cells.push_back(number);
  }
  return cells;
}

bool UsedSerials::has_forgotten(CellNumber cell, const Poll& poll) const {
  const auto mark = forgotten_below_.find({cell, poll.shard});
  return mark != forgotten_below_.end() && poll.serial < mark->second;
}

void UsedSerials::ask() {
  std::set<CellNumber> cells = std::exchange(further_cells_, {});
  if (doubts_) cells.insert(choice_.own_cells().begin(), choice_.own_cells().end());
  for (const CellNumber cell : cells) {
    for (LogNumber log = 0; log < leaders_.logs(cell); ++log) {
      const LogId lane{leaders_.epoch(cell), cell, log};
      const NodeId reader = unused_.contains(lane) ? NodeId::none : leaders_.reader(lane);
      if (reader == NodeId::none) continue;
      node_.send(reader, tally::AskSerials{request_, lane});
      timer_.set_in(kAskAgain);
    }
  }
}

}  // namespace duelcast
