#include "stage/lanes/spills.h"

#include "base/hash.h"

namespace duelcast::stage {
namespace {

// The first cell then carries as much as each of these.
constexpr size_t kCellsForRate = 4;
// One would only move the load.
constexpr size_t kLeastCellsForRate = 2;
constexpr size_t kCellsAsked = 2 * kCellsForRate;
constexpr uint64_t kFinaleVotesPerViewerS = 4;

std::vector<LogId> own_lanes(const Staged& staged, CellNumber cell) {
  std::vector<LogId> lanes = staged.battle.ballot.lanes;
  std::erase_if(lanes, [cell](const LogId& lane) { return lane.cell != cell; });
  return lanes;
}

Spill order_for(const Battle& battle, const Outlet& outlet) {
  return {.poll = battle.ballot.poll,
          .to = outlet.to,
          .key = mix64(battle.ballot.key, outlet.from.cell),
          .round = outlet.round,
          .to_round = outlet.to_round,
          .barred = bar_of(battle).hosts};
}

// Whether the final may have a vote that was forwarded.
bool counts_further_on(const Staged& staged) {
  const auto counts = [&](const LogId& lane) {
    const size_t place = staged.battle.ballot.position_of(lane);
    return place >= staged.maxima.size() || position_of(staged.maxima[place]) > 0;
  };
  return !staged.unheard.empty() || std::ranges::any_of(staged.outlets, [&](const Outlet& outlet) {
    return std::ranges::any_of(outlet.to, counts);
  });
}

}  // namespace

void add_seal(const Staged& staged, size_t lane, LaneOrders& orders) {
  orders.seal.push_back(staged.standing(lane));
  if (!counts_further_on(staged)) return;
  for (const Outlet& outlet : staged.outlets) {
    if (outlet.from != staged.battle.ballot.lanes[lane] || outlet.to.empty()) continue;
    orders.spill.push_back(order_for(staged.battle, outlet));
    // An unheard lane counts on, and may not know of a removal for which this one has refused the vote.
    if (!staged.unheard.empty()) orders.spill.back().to_round |= Spill::kLookOnly;
  }
}

Spills::Spills(Term& term, const Uses& uses, Bars& bars)
    : term_(term),
      uses_(uses),
      bars_(bars),
      spills_(
          term.node.metrics().counter("stage_spills_total", "Times that a battle got further tally cells")) {}

void Spills::on_change(const Staged& staged) {
  proposed_.erase(staged.serial());
  if (staged.battle.phase == Phase::voting && !staged.outlets.empty()) {
    spilled_.try_emplace(staged.serial());
  } else {
    spilled_.erase(staged.serial());
  }
}

void Spills::on_outgrown(const tally::Outgrown& outgrown) {
  const LogId& lane = outgrown.pair.lane;
  const Staged* staged = term_.state.find(outgrown.serial);
  if (staged == nullptr || staged->battle.phase != Phase::voting ||
      std::ranges::count(staged->battle.ballot.lanes, lane) == 0)
    return;
  if (outgrown.round == staged->round_of(lane)) return spill(*staged, lane.cell, outgrown.cause);
  if (outgrown.cause == tally::Outgrown::Cause::refusing) send_due(*staged, lane);
}

void Spills::on_vacancy(const tally::Vacancy& vacancy) {
  const auto found = spilled_.find(vacancy.serial);
  if (found == spilled_.end()) return;
  const LogId& lane = vacancy.pair.lane;
  found->second.vacancies[lane.cell] = {vacancy.round, vacancy.room, term_.node.now()};
  uint32_t& round = found->second.rounds[lane];
  round = std::max(round, vacancy.round);
  if (!vacancy.waits) return;
  const Staged& staged = *term_.state.find(vacancy.serial);
  for (const LogId& each : staged.battle.ballot.lanes) {
    if (each.cell == lane.cell || found->second.rounds[each] < staged.round_of(each)) send_due(staged, each);
  }
}

// Orders also go with confirmations, but a lane may have nothing to confirm.
void Spills::send_due(const Staged& staged, const LogId& lane) {
  std::vector<Spill> orders;
  add_due(staged, lane, orders);
  for (Spill& order : orders) uses_.lanes.orders_for(lane).spill.push_back(std::move(order));
}

void Spills::on_audience(const Staged& staged, uint32_t viewers) {
  const std::vector<LogId>& lanes = staged.battle.ballot.lanes;
  if (viewers * kFinaleVotesPerViewerS >= term_.node.settings().tally_votes_per_s && !lanes.empty())
    spill(staged, lanes.front().cell, tally::Outgrown::Cause::rate);
}

std::vector<Spill> Spills::due_in(const LogId& lane) {
  std::vector<Spill> orders;
  for (const auto& [serial, spilled] : spilled_) add_due(*term_.state.find(serial), lane, orders);
  return orders;
}

// A new lane must know of a host's removal before it is sent any vote.
void Spills::add_due(const Staged& staged, const LogId& lane, std::vector<Spill>& orders) {
  if (staged.round_of(lane) == 0 || !bars_.insist(staged.battle)) return;
  // A lane that is lost logs no order, and one that is full none to forward.
  const auto logged = [&, &rounds = spilled_.at(staged.serial()).rounds](const Outlet& outlet) {
    return rounds[outlet.from] > outlet.round || staged.lost || (!outlet.to.empty() && staged.capped);
  };
  for (const Outlet& outlet : staged.outlets) {
    if (outlet.from != lane) continue;
    orders.push_back(order_for(staged.battle, outlet));
    orders.back().everywhere = outlet.to.empty() && std::ranges::all_of(staged.outlets, logged);
  }
}

// A spill is for good, so a cell that has just fallen silent must not get it.
void Spills::spill(const Staged& staged, CellNumber from, tally::Outgrown::Cause cause) {
  const bool for_rate = cause == tally::Outgrown::Cause::rate;
  auto cells = candidates(staged, from, for_rate);
  if (!cells || !confirming_.insert(staged.serial()).second) return;
  uses_.choice.confirm(std::move(*cells), term_.guard([=, this, serial = staged.serial()] {
    confirming_.erase(serial);
    if (const Staged* still = term_.state.find(serial)) choose(*still, from, for_rate);
  }));
}

// Only the first cell spills for its rate, so that a vote makes one further hop unless room runs out.
std::optional<std::vector<CellNumber>> Spills::candidates(const Staged& staged, CellNumber from,
                                                          bool for_rate) const {
  if (staged.battle.phase != Phase::voting || (for_rate && !staged.outlets.empty()) ||
      offer_of(staged, from) != Offer::in_use)
    return std::nullopt;
  const auto proposed = proposed_.find(staged.serial());
  if (proposed != proposed_.end() && term_.node.now() < proposed->second + 1s) return std::nullopt;
  const auto serving = uses_.means.serving_cells();
  if (!serving) return std::nullopt;
  std::vector<CellNumber> left = cells_left(staged, from, *serving);
  left.resize(std::min(left.size(), kCellsAsked));
  return left;
}

void Spills::choose(const Staged& staged, CellNumber from, bool for_rate) {
  const auto asked = candidates(staged, from, for_rate);
  if (!asked) return;
  std::vector<CellNumber> cells;
  bool awaits_news = false;
  for (const CellNumber number : *asked) {
    if (cells.size() == (for_rate ? kCellsForRate : 1)) break;
    const Cell* cell = term_.node.fleet().find_cell(number);
    if (cell == nullptr || (for_rate && cell->draining) || offer_of(staged, number) == Offer::unknown)
      continue;
    if (uses_.choice.works(*cell)) {
      cells.push_back(number);
      awaits_news |= offer_of(staged, number) == Offer::unused && !uses_.serials.has_told(number);
    } else {
      awaits_news |= uses_.leaders.awaits_news(number);
    }
  }
  if (awaits_news) return;
  if (for_rate ? cells.size() < kLeastCellsForRate : cells.empty() && !asked->empty()) {
    for (const CellNumber cell : *asked) uses_.means.want(term_.shard.log, cell);
    return;
  }

  step::SpillLanes step{staged.serial()};
  for (const LogId& lane : own_lanes(staged, from))
    step.outlets.push_back({.from = lane, .round = staged.round_of(lane)});
  for (const CellNumber cell : cells) {
    const std::vector<LogId> lanes = lanes_in(staged, cell, step.outlets.size());
    if (lanes.empty()) return;
    for (size_t i = 0; i < step.outlets.size(); ++i) {
      step.outlets[i].to.push_back(lanes[i % lanes.size()]);
      step.outlets[i].to_round = staged.round_of(lanes.front());
    }
  }
  spills_ += cells.empty() ? 0 : 1;
  proposed_[staged.serial()] = term_.node.now();
  term_.propose(step);
}

// A battle's lanes in one cell spill together, so they are all in the same round.
Spills::Offer Spills::offer_of(const Staged& staged, CellNumber cell) const {
  const std::vector<LogId> own = own_lanes(staged, cell);
  if (own.empty()) return Offer::unused;
  const uint32_t round = staged.round_of(own.front());
  if (round == 0) return Offer::in_use;
  Offer offer = Offer::unknown;
  const auto& vacancies = spilled_.at(staged.serial()).vacancies;
  if (const auto last = vacancies.find(cell);
      last != vacancies.end() && last->second.round == round && last->second.heard > term_.node.now() - 1s)
    offer = last->second.room ? Offer::vacant : Offer::none;
  for (const Outlet& outlet : staged.outlets) {
    if (outlet.from.cell == cell && outlet.to.empty()) return Offer::none;
    if (outlet.to_round == round && std::ranges::count(outlet.to, cell, &LogId::cell) > 0)
      return Offer::in_use;
  }
  return offer;
}

// By their offers, and then in the order of their numbers from `from` on. Those that only other members'
// files have as serving come last.
std::vector<CellNumber> Spills::cells_left(const Staged& staged, CellNumber from,
                                           std::set<CellNumber> serving) const {
  // It needs these anyway, even if they are draining.
  for (const LogId& lane : staged.battle.ballot.lanes) serving.insert(lane.cell);
  std::vector<CellNumber> cells;
  std::ranges::copy_if(serving, std::back_inserter(cells), [&](CellNumber cell) {
    return cell != from && offer_of(staged, cell) != Offer::none &&
           !uses_.serials.has_forgotten(cell, staged.battle.ballot.poll);
  });
  std::ranges::sort(cells, {}, [&](CellNumber number) {
    const Cell* cell = term_.node.fleet().find_cell(number);
    return std::tuple(cell == nullptr || cell->draining, offer_of(staged, number), number < from, number);
  });
  return cells;
}

std::vector<LogId> Spills::lanes_in(const Staged& staged, CellNumber cell, size_t count) {
  std::vector<LogId> lanes = own_lanes(staged, cell);
  if (!lanes.empty()) return lanes;
  lanes = uses_.choice.lanes_in(*term_.node.fleet().find_cell(cell), count);
  std::erase_if(lanes, [this](const LogId& lane) { return !uses_.serials.has_told(lane); });
  return lanes;
}

}  // namespace duelcast::stage
