#include "stage/spills.h"

#include "base/hash.h"

namespace duelcast::stage {
namespace {

// The first cell then carries as much as each of these.
constexpr size_t kCellsForRate = 4;
// One would only move the load.
constexpr size_t kLeastCellsForRate = 2;
constexpr size_t kCellsAsked = 2 * kCellsForRate;
constexpr uint64_t kFinaleVotesPerViewerS = 4;

bool has_spilled(const Staged& staged, CellNumber cell) {
  return std::ranges::any_of(staged.outlets,
                             [cell](const Outlet& outlet) { return outlet.from.cell == cell; });
}

std::vector<LogId> own_lanes(const Staged& staged, CellNumber cell) {
  std::vector<LogId> lanes = staged.battle.ballot.lanes;
  std::erase_if(lanes, [cell](const LogId& lane) { return lane.cell != cell; });
  return lanes;
}

}  // namespace

Spills::Spills(Term& term, Bars& bars)
    : term_(term),
      bars_(bars),
      spills_(
          term.node.metrics().counter("stage_spills_total", "Times that a battle got further tally cells")) {}

void Spills::on_change(const Staged& staged) {
  proposed_.erase(staged.serial());
  if (staged.battle.phase == Phase::voting && !staged.outlets.empty()) {
    spilled_.insert(staged.serial());
  } else {
    spilled_.erase(staged.serial());
  }
}

void Spills::on_outgrown(const tally::Outgrown& outgrown) {
  const Staged* staged = term_.state.find(outgrown.serial);
  if (staged != nullptr && std::ranges::count(staged->battle.ballot.lanes, outgrown.pair.lane) > 0)
    spill(*staged, outgrown.pair.lane.cell, outgrown.cause);
}

void Spills::on_audience(const Staged& staged, uint32_t viewers) {
  const std::vector<LogId>& lanes = staged.battle.ballot.lanes;
  if (viewers * kFinaleVotesPerViewerS >= term_.node.settings().tally_votes_per_s && !lanes.empty())
    spill(staged, lanes.front().cell, tally::Outgrown::Cause::rate);
}

// A new lane must know of a host's removal before it is sent any vote.
std::vector<Spill> Spills::due_in(const LogId& lane) {
  std::vector<Spill> orders;
  for (const uint64_t serial : spilled_) {
    const Staged& staged = *term_.state.find(serial);
    const Ballot& ballot = staged.battle.ballot;
    const auto outlet = std::ranges::find(staged.outlets, lane, &Outlet::from);
    if (outlet != staged.outlets.end() && bars_.insist(staged.battle))
      orders.push_back({.poll = ballot.poll, .to = outlet->to, .key = mix64(ballot.key, lane.cell)});
  }
  return orders;
}

// Only the first cell spills for its rate, so that a vote makes one further hop unless room runs out.
void Spills::spill(const Staged& staged, CellNumber from, tally::Outgrown::Cause cause) {
  const bool for_rate = cause == tally::Outgrown::Cause::rate;
  if (staged.battle.phase != Phase::voting || has_spilled(staged, from) ||
      (for_rate && !staged.outlets.empty()))
    return;
  const auto proposed = proposed_.find(staged.serial());
  if (proposed != proposed_.end() && term_.node.now() < proposed->second + 1s) return;

  const std::vector<CellNumber> left = cells_left(staged, from);
  std::vector<CellNumber> cells;
  bool awaits_news = false;
  for (const CellNumber cell : std::span(left).first(std::min(left.size(), kCellsAsked))) {
    if (cells.size() == (for_rate ? kCellsForRate : 1)) break;
    if (term_.services.choice.works(*term_.node.fleet().find_cell(cell))) {
      cells.push_back(cell);
    } else {
      awaits_news |= term_.services.leaders.awaits_news(cell);
    }
  }
  if (awaits_news || (for_rate ? cells.size() < kLeastCellsForRate : cells.empty() && !left.empty())) return;

  step::SpillLanes step{staged.serial()};
  for (const LogId& lane : own_lanes(staged, from)) step.outlets.push_back({lane});
  for (const CellNumber cell : cells) {
    const std::vector<LogId> lanes = lanes_in(staged, cell, step.outlets.size());
    for (size_t i = 0; i < step.outlets.size(); ++i) step.outlets[i].to.push_back(lanes[i % lanes.size()]);
  }
  spills_ += cells.empty() ? 0 : 1;
  proposed_[staged.serial()] = term_.node.now();
  term_.propose(step);
}

// In the order of their numbers from `from` on, and those that the battle does not use yet first.
std::vector<CellNumber> Spills::cells_left(const Staged& staged, CellNumber from) const {
  std::vector<CellNumber> cells;
  for (const auto& [number, cell] : term_.node.fleet().cells()) {
    if (cell.role == Role::tally && !cell.draining && number != from && !has_spilled(staged, number))
      cells.push_back(number);
  }
  std::ranges::sort(cells, {}, [&](CellNumber cell) {
    return std::tuple(!own_lanes(staged, cell).empty(), cell < from, cell);
  });
  return cells;
}

std::vector<LogId> Spills::lanes_in(const Staged& staged, CellNumber cell, size_t count) {
  const std::vector<LogId> own = own_lanes(staged, cell);
  return own.empty() ? term_.services.choice.lanes_in(*term_.node.fleet().find_cell(cell), count) : own;
}

}  // namespace duelcast::stage
