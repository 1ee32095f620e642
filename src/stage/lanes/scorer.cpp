#include "stage/lanes/scorer.h"

#include <algorithm>

namespace duelcast::stage {
namespace {

constexpr Duration kLookAtUnheardEvery = 1s;

}  // namespace

Time expiry_of(const Staged& staged, const CellSettings& settings) {
  if (awaits_ledger(staged.battle)) return kNever;
  return ids_kept_until(staged, settings);
}

Time ids_kept_until(const Staged& staged, const CellSettings& settings) {
  if (staged.battle.keep_ids_ms != 0) return staged.final_at + 1ms * staged.battle.keep_ids_ms;
  const auto limits = settings.agreed();
  return limits ? staged.final_at + 1ms * static_cast<int64_t>(limits->keep_vote_ids_ms) : kNever;
}

Scorer::Scorer(Term& term, const Uses& uses) : term_(term), uses_(uses) {
  uses_.lanes.watch(term_.shard, *this);
  doubts_ = term_.state.books().eras.in_doubt && !term_.state.battles().empty();
  if (!doubts_) return;
  term_.propose(step::DoubtCounts{.from_backup = uses.from_backup});
  unheard_timer_.set_in(kLookAtUnheardEvery);
}

Scorer::~Scorer() { uses_.lanes.unwatch(term_.shard); }

bool Scorer::stale(const Battle& battle) const { return !uses_.lanes.fresh(battle.ballot); }

bool Scorer::doubts(const LogId& lane) const {
  const auto awaits = [&](const auto& entry) { return std::ranges::count(entry.second.unheard, lane) > 0; };
  return doubts_ && (term_.state.books().eras.in_doubt || std::ranges::any_of(term_.state.battles(), awaits));
}

void Scorer::when_informed(const Ask& ask, std::function<void()> then) {
  if (!std::holds_alternative<command::Create>(ask.command) || term_.state.find(ask.battle) != nullptr)
    return then();
  LaneChoice& choice = uses_.choice;
  choice.confirm({choice.own_cells().begin(), choice.own_cells().end()}, term_.guard(std::move(then)));
}

std::string Scorer::blank_reports(const LogId& lane, LaneReport::State state, auto chosen) const {
  std::string reports;
  for (const auto& [serial, staged] : term_.state.battles()) {
    const Battle& battle = staged.battle;
    if (battle.outcome == Outcome::pending && std::ranges::count(battle.ballot.lanes, lane) > 0 &&
        chosen(staged)) {
      wire::Writer(reports).put(LaneReport{serial, state});
    }
  }
  return reports;
}

void Scorer::count(step::Count counts, Duration tick, LaneWatcher::Committed committed) {
  committed_.emplace_back(counts.lane, std::move(committed));
  term_.propose_later(std::move(counts), tick);
}

// Even counts that change nothing go through the log, since a deposed leader may not know their battle.
void Scorer::on_reports(const tally::Counts::Group& group, bool urgent, LaneWatcher::Committed committed) {
  const LogId& lane = group.reach.pair.lane;
  Bytes reports = group.reports;
  LaneOrders due = doubts_ ? withhold_late(group, reports) : LaneOrders{};
  const bool heard = group.obeyed && due.seal.empty();
  if (group.obeyed) reports = Bytes(std::string(reports.view()) + unsaid_reports(group));
  if (group.obeyed) bars_.on_obeyed(lane, *group.obeyed);
  due.bar = bars_.due_in(lane);
  std::ranges::copy(spills_.due_in(lane), std::back_inserter(due.spill));
  if (!due.empty()) {
    committed = [committed = std::move(committed), due = std::move(due)](LaneOrders orders) {
      orders.bar = due.bar;
      orders.seal.insert(orders.seal.end(), due.seal.begin(), due.seal.end());
      orders.spill.insert(orders.spill.end(), due.spill.begin(), due.spill.end());
      committed(std::move(orders));
    };
  }
  count({lane, std::move(reports), {}, group.withdrawals}, urgent ? Term::kTick / 2 : Term::kTick,
        std::move(committed));
  if (heard && doubts_) {
    recall_closes(group);
    term_.propose_later(step::HearLane{.lane = lane,
                                       .roster_reports = group.obeyed->roster_reports,
                                       .from_backup = group.obeyed->from_backup,
                                       .restored_ms = group.obeyed->restored_ms});
  }
  if (group.reach.after == 0) close_sealed(group.reports);
  if (group.obeyed) recall_take_downs(group);
}

// A lane whose clock has stood still saves votes after its lease. Only its leader can tell those from the
// ones that this log may have forgotten, so the lane is heard once it has sealed the battle, unless its
// last vote is older than the doubt, and so than the take-down.
LaneOrders Scorer::withhold_late(const tally::Counts::Group& group, Bytes& reports) const {
  LaneOrders orders;
  const LogId& lane = group.reach.pair.lane;
  const auto may_be_late = [&](const Staged& staged) {
    return !group.obeyed || staged.doubt_proposed == kLongAgo ||
           std::cmp_less_equal(group.obeyed->without_votes_ms,
                               (term_.node.now() - staged.doubt_proposed) / 1ms);
  };
  std::string rest;
  for_each_report(reports, [&](const LaneReport& report) {
    const Staged* staged = term_.state.find(report.serial);
    const bool full = report.state == LaneReport::State::full;
    const bool at_risk = staged != nullptr && staged->battle.taken_down && term_.state.doubts(*staged) &&
                         std::ranges::count(staged->unheard, lane) > 0 && may_be_late(*staged) &&
                         (full || report.state == LaneReport::State::open);
    const size_t place = at_risk ? staged->battle.ballot.position_of(lane) : 0;
    if (!at_risk || position_of(report.points) <= position_of(staged->maxima[place]))
      return wire::Writer(rest).put(report);
    add_seal(*staged, place, orders);
    orders.seal.back().flags |= Standing::kOrAsAnswered | (full ? Standing::kCapped : 0);
  });
  if (!orders.seal.empty()) reports = Bytes(std::move(rest));
  return orders;
}

std::optional<std::vector<uint64_t>> Scorer::unspilled(const tally::Counts::Group& whole) const {
  const LogId& lane = whole.reach.pair.lane;
  std::set<uint64_t> shut;
  for_each_report(whole.reports, [&](const LaneReport& report) {
    if (report.state != LaneReport::State::open) shut.insert(report.serial);
  });
  std::vector<uint64_t> serials;
  for (const auto& [serial, staged] : term_.state.battles()) {
    const Battle& battle = staged.battle;
    if (std::ranges::count(battle.ballot.lanes, lane) == 0 || staged.lost || shut.contains(serial)) continue;
    const tally::Obeyed::Item obeyed = whole.obeyed->of(serial);
    if (obeyed.expired) continue;
    const bool voting = battle.phase == Phase::voting;
    const uint32_t barred = bar_of(battle).hosts;
    if (voting && (barred & ~obeyed.barred) != 0) return std::nullopt;
    if (obeyed.shut_rounds >= staged.round_of(lane)) continue;
    // A spill waits for its battle's bar in every lane, and a silent one must hold up no other battle.
    if (voting && (barred == 0 || !stale(battle))) return std::nullopt;
    serials.push_back(serial);
  }
  return serials;
}

// A battle is lost if the lane has obeyed orders for it that the shard has forgotten. And a lane that leaves
// a battle out of all its counts has been heard too.
std::string Scorer::unsaid_reports(const tally::Counts::Group& whole) const {
  const LogId& lane = whole.reach.pair.lane;
  const auto of_format1 = [&](const Staged& staged) {
    return std::ranges::count(staged.unheard, lane) > 0 && !term_.state.doubts(staged);
  };
  const auto forgot = [&](const Staged& staged) {
    if (!term_.state.counts_on(staged)) return false;
    const tally::Obeyed::Item obeyed = whole.obeyed->of(staged.serial());
    return obeyed.expired || (obeyed.barred & ~bar_of(staged.battle).hosts) != 0 ||
           obeyed.shut_rounds > staged.round_of(lane);
  };
  return blank_reports(lane, LaneReport::State::lost, forgot) +
         blank_reports(lane, LaneReport::State::open, of_format1);
}

// The winners of a close that the shard has forgotten stand, like its outcome. Only the log knows which
// battles are in doubt, since a lane can answer before DoubtCounts is applied.
void Scorer::recall_closes(const tally::Counts::Group& whole) {
  for_each_report(whole.reports, [&](const LaneReport& report) {
    const Staged* staged = term_.state.find(report.serial);
    if (staged == nullptr || staged->battle.outcome != Outcome::pending) return;
    const tally::Obeyed::Item obeyed = whole.obeyed->of(report.serial);
    if (report.state >= LaneReport::State::exact || obeyed.winners)
      term_.propose_later(
          step::RecallClose{report.serial, obeyed.barred, obeyed.winners, {}, obeyed.ending.forfeit});
    else if (obeyed.added_ms > staged->battle.added_ms())
      term_.propose_later(step::RecallTime{report.serial, obeyed.added_ms});
  });
}

// A backup may have the battle's final, and still lack its take-down.
void Scorer::recall_take_downs(const tally::Counts::Group& whole) {
  for (const tally::Obeyed::Item& obeyed : whole.obeyed->items) {
    const Staged* staged = obeyed.ending.taken_down ? term_.state.find(obeyed.serial) : nullptr;
    if (staged != nullptr && !staged->battle.taken_down &&
        std::ranges::count(staged->battle.ballot.first_lanes(), whole.reach.pair.lane) > 0)
      term_.propose_later(step::RunCommand{.battle = staged->battle.id, .command = command::TakeDown{}});
  }
}

// Such a battle is voting only because the shard's log went back. Its lanes answer `closed` already.
void Scorer::close_sealed(const Bytes& reports) {
  for_each_report(reports, [this](const LaneReport& report) {
    const Staged* staged = report.sealed() ? term_.state.find(report.serial) : nullptr;
    if (staged != nullptr && staged->battle.phase == Phase::voting)
      term_.propose_later(step::CloseVoting{.serial = report.serial, .recalled = true});
  });
}

void Scorer::lose(const LogId& lane, auto chosen) {
  std::string reports = blank_reports(lane, LaneReport::State::lost, chosen);
  if (!reports.empty())
    count({lane, Bytes(std::move(reports))}, Term::kTick, [](const LaneOrders& /*none*/) {});
}

void Scorer::on_lost(const LogId& lane) {
  lose(lane,
       [&](const Staged& staged) { return !staged.lost || std::ranges::count(staged.unheard, lane) > 0; });
}

// Such a lane will never say whether it had more votes.
void Scorer::give_up_removed_lanes() {
  std::set<LogId> unheard;
  for (const auto& [serial, staged] : term_.state.battles())
    unheard.insert(staged.unheard.begin(), staged.unheard.end());
  for (const LogId& lane : unheard) {
    if (uses_.means.removed(lane.cell))
      lose(lane, [&](const Staged& staged) { return std::ranges::count(staged.unheard, lane) > 0; });
  }
  if (!unheard.empty() || term_.state.books().eras.in_doubt) unheard_timer_.set_in(kLookAtUnheardEvery);
}

void Scorer::on_counted(const LaneOrders& orders) {
  const auto& [lane, committed] = committed_.front();
  LaneOrders own = orders;
  for (Poll& poll : own.expire) poll.shard = term_.shard;
  for (const Standing& seal : std::exchange(own.seal, {})) {
    const Staged& staged = *term_.state.find(seal.poll.serial);
    add_seal(staged, staged.battle.ballot.position_of(lane), own);
  }
  committed(std::move(own));
  committed_.pop_front();
}

// A deposed leader knows too few battles and finals, so it only orders less.
LaneOrders Scorer::review(const tally::Holdings& holdings) {
  if (holdings.pair.shard != term_.shard) return abandon(holdings);
  const auto& battles = term_.state.battles();
  const uint64_t next = term_.state.books().last_serial + 1;
  const uint64_t oldest = battles.empty() ? next : battles.begin()->first;
  const uint64_t unused = holdings.serials.empty() ? 0 : holdings.serials.back() + 1;
  if (unused > next || holdings.forgotten_below > oldest) skip_serials(holdings, unused);
  LaneOrders orders;
  if (oldest > holdings.forgotten_below) orders.forget_below.push_back({term_.shard, oldest});
  for (const uint64_t serial : holdings.serials) {
    const Staged* staged = term_.state.find(serial);
    const bool expired = staged == nullptr ? serial < next
                                           : staged->battle.outcome != Outcome::pending &&
                                                 expiry_of(*staged, uses_.settings) <= term_.node.now();
    if (expired) orders.expire.push_back({term_.shard, serial});
  }
  return orders;
}

// A battle from before the log went back may have ended in the time that was given up. A later one has only
// got a serial of that time, which does no harm in other lanes.
void Scorer::skip_serials(const tally::Holdings& holdings, uint64_t unused) {
  const ShardBooks& books = term_.state.books();
  const uint64_t mark = holdings.forgotten_below;
  const uint64_t first_later = books.doubted.empty() ? 0 : books.doubted.back() + 1;
  term_.propose(step::SkipSerials{std::max(unused, mark),
                                  books.eras.in_doubt ? mark : std::min(mark, first_later),
                                  {},
                                  holdings.pair.lane.cell});
  lose(holdings.pair.lane, [&](const Staged& staged) {
    return staged.serial() < mark && !staged.lost && term_.state.counts_on(staged);
  });
}

// The cell has been founded anew. Epochs have no order, and the other one may come back with its disks. So no
// order covers battles that it has yet to create, and an open one ends `lost` and never `exact`.
LaneOrders Scorer::abandon(const tally::Holdings& holdings) const {
  const auto limits = uses_.settings.agreed();
  if (!limits || term_.node.now() < term_.began + 1ms * static_cast<int64_t>(limits->keep_vote_ids_ms))
    return {};
  LaneOrders orders;
  for (const uint64_t serial : holdings.serials) orders.abandon.push_back({holdings.pair.shard, serial});
  return orders;
}

void Scorer::on_change(const Staged& staged) {
  const Battle& battle = staged.battle;
  const auto [found, added] = battles_.try_emplace(staged.serial());
  size_t& lanes = found->second;
  for (const LogId& lane : std::span(battle.ballot.lanes).subspan(lanes))
    uses_.means.want(term_.shard.log, lane.cell);
  uses_.lanes.add(battle.ballot, !added || battle.newest == 0,
                  std::exchange(lanes, battle.ballot.lanes.size()));
  finals_.on_change(staged, bars_.logged(battle));
  bars_.on_change(battle);
  spills_.on_change(staged);
  doubts_ |= term_.state.doubts(staged);
  if (!staged.unheard.empty()) unheard_timer_.set_by(term_.node.now() + kLookAtUnheardEvery);
}

void Scorer::on_retire(const Staged& staged) {
  battles_.erase(staged.serial());
  finals_.on_retire(staged);
  uses_.lanes.remove(staged.battle.ballot);
}

}  // namespace duelcast::stage
