#include "stage/used_serials.h"

#include "contracts/messages/tally.h"

namespace duelcast {
namespace {

constexpr Duration kAskAgain = 100ms;

}  // namespace

UsedSerials::UsedSerials(Node& node, Leaders& leaders, const LaneChoice& choice)
    : node_(node), leaders_(leaders), choice_(choice) {
  node.on<tally::SerialsTold>([this](NodeId /*from*/, const tally::SerialsTold& told) {
    if (told.request == request_) unused_[told.lane] = told.unused;
  });
  leaders.listen([this](CellNumber /*cell*/) {
    if (request_) timer_.set_soon();
  });
}

void UsedSerials::doubt() {
  request_ = node_.world().random();
  unused_.clear();
  timer_.set_soon();
}

std::optional<uint64_t> UsedSerials::first_unused(std::span<const LogId> lanes) {
  for (const LogId& lane : lanes) {
    if (!request_ || unused_.contains(lane)) continue;
    further_cells_.insert(lane.cell);
    timer_.set_soon();
    return std::nullopt;
  }
  // The battle may spill to any lane, and one that has forgotten its serial makes it lost.
  uint64_t unused = 0;
  for (const auto& [lane, told] : unused_) unused = std::max(unused, told);
  return unused;
}

void UsedSerials::ask() {
  std::set<CellNumber> cells = choice_.own_cells();
  cells.merge(std::exchange(further_cells_, {}));
  for (const CellNumber cell : cells) {
    for (LogNumber log = 0; log < leaders_.logs(cell); ++log) {
      const LogId lane{leaders_.epoch(cell), cell, log};
      const NodeId reader = unused_.contains(lane) ? NodeId::none : leaders_.reader(lane);
      if (reader == NodeId::none) continue;
      node_.send(reader, tally::AskSerials{*request_, lane});
      timer_.set_in(kAskAgain);
    }
  }
}

}  // namespace duelcast
