#include "check/closing.h"

#include <fmt/format.h>

#include <algorithm>

#include "contracts/model/deadlines.h"

namespace duelcast::check {
namespace {

// A timed close may be this late, and later by each spell's length and one of the next two.
constexpr WallMs kAnyCloseMs = 1000;
constexpr WallMs kShortSpellMs = 2000;
constexpr WallMs kAfterShortSpellMs = 2000;
constexpr WallMs kAfterLongSpellMs = 5000;
constexpr WallMs kLatestCloseMs = 65'000;
// Once spells have made a close this late, it need wait for no vote.
constexpr WallMs kLongestWaitMs = 60'000;
// From this long before zero, so much of a watcher's failure is a spell.
constexpr WallMs kBeforeZeroMs = 1000;
constexpr WallMs kLostWatcherMs = 1500;
// For this long after a loss, a door that turns clients away makes a spell.
constexpr WallMs kAfterLossMs = 60'000;
// A viewer that has to move needs five round trips, and the first of these for each struck edge.
constexpr WallMs kTurnMs = 600;
constexpr WallMs kLongestMoveMs = 3500;
// A working edge has read a vote this long, and a round trip, after it was sent.
constexpr WallMs kSurelyReadMs = 1000;

// A blackout of only some battles stands for the loss of a zone, whose nodes have faults of their own.
bool takes_stage_leader(const Fault& fault) {
  return fault.kind == Fault::Kind::no_stage_leader || fault.kind == Fault::Kind::no_stage ||
         (fault.kind == Fault::Kind::blackout && fault.battles.all);
}

// Adds the times at which it cuts a span to `cuts`.
Spans dials_outside(const Spans& dials, const Spans& left_out, std::set<WallMs>& cuts) {
  Spans kept;
  for (const auto& [start, until] : dials.ends) {
    WallMs from = start;
    for (const auto& [first, last] : left_out.ends) {
      if (from > until || last < from || first > until) continue;
      if (first > from) kept.add(from, *cuts.insert(first - 1).first);
      from = last + 1;
      if (from <= until) cuts.insert(from);
    }
    if (from <= until) kept.add(from, until);
  }
  return kept;
}

}  // namespace

Closing::Closing(const BattleId& id, const Record& record)
    : id_(id),
      battle_(record.battles.at(id)),
      close_(battle_.close),
      faults_(record.faults),
      regions_(record.regions),
      scheduled_(close_.timed) {
  keep_earliest(scheduled_, close_.called);
  if (close_.timed != 0) due_ = close_.timed + to_ms(between(battle_.created, close_.confirmed));
  find_close();
  find_zero();
  find_spells(full_doors(record));
}

// The system's word counts only between the schedule and the first sign of the close that a client had.
// Without it, the close came after the last sign of voting.
void Closing::find_close() {
  came_ = close_.last_saved_sent;
  came_by_ = close_.first_closed_answer;
  for (const auto& [number, index] : battle_.indexes) {
    if (index.header.phase == Phase::voting) {
      came_ = std::max(came_, index.cut_from);
    } else {
      keep_earliest(came_by_, index.first_received);
    }
  }
  const WallMs stated = close_.stated;
  if (stated == 0 || stated + kSkewMs < scheduled_ || (came_by_ != 0 && stated > came_by_ + kSkewMs)) return;
  came_ = std::max(close_.last_saved_sent, stated);
  keep_earliest(came_by_, stated + kSkewMs);
}

// A clock that stood still reaches zero later. A countdown is rounded up to whole segments.
void Closing::find_zero() {
  zero_ = close_.timed - std::min(close_.timed, to_ms(deadline::kGrace));
  for (const auto& [number, index] : battle_.indexes) {
    const CutHeader& header = index.header;
    if (header.phase != Phase::voting || header.countdown == 0) continue;
    zero_ = std::max(zero_, index.cut_from + (header.countdown - 1) * battle_.segment_ms);
  }
}

Spans Closing::full_doors(const Record& record) {
  Spans ignored;
  for (const auto& [edge, first_used] : close_.edges) {
    const auto dials = record.ignored_dials.find(edge);
    if (dials == record.ignored_dials.end()) continue;
    // Dials count from when the battle has reached zero and has used the edge, and only while that works.
    Spans left_out;
    if (const WallMs first = std::max(zero_, first_used); first > 0) left_out.add(0, first - 1);
    for (const Fault& fault : faults_) {
      if (fault.took(edge) || fault.kind == Fault::Kind::blackout)
        left_out.add(fault.from - std::min(fault.from, kSkewMs), fault.until + to_ms(kAfterFault));
    }
    for (const auto& [from, until] : dials_outside(dials->second, left_out, dial_cuts_).ends)
      ignored.add(from, until + kAfterLongSpellMs);
  }
  // Dials that follow each other closely are one spell, since each spell earns time by itself.
  Spans full = record.turned_away;
  for (const auto& [from, until] : ignored.ends) full.add(from, until - kAfterLongSpellMs);
  return full;
}

void Closing::find_spells(const Spans& turned_away) {
  spells_ = close_.slow_votes;
  for (const Fault& fault : faults_) {
    if (fault.kind == Fault::Kind::slow) continue;
    const bool stops = stops_voting(fault);
    if (stops) add_spell(fault.from, fault.until);
    for (const uint32_t edge : fault.edges) add_lack_of_way(fault, edge);
    const bool watcher = takes_a_watcher(fault);
    if (watcher) {
      add_spell(std::max(fault.from + kBeforeZeroMs, zero_) - kBeforeZeroMs,
                std::min(fault.until, fault.from + kLostWatcherMs));
    }
    if (!watcher && !(stops && takes_stage_leader(fault))) continue;
    for (const auto& [from, until] : turned_away.ends) {
      add_spell(std::max({from, zero_, fault.from}), std::min(until, fault.from + kAfterLossMs));
    }
  }
}

bool Closing::stops_voting(const Fault& fault) const {
  if (!fault.stops_voting() || !fault.battles.holds(id_)) return false;
  return fault.kind != Fault::Kind::parted ||
         std::ranges::any_of(close_.voters_abroad, [&](const auto& voters) {
           const auto [region, since] = voters;
           return since <= fault.until && fault.reaches(regions_.sides(region, id_));
         });
}

void Closing::add_spell(WallMs from, WallMs until) {
  from = std::max(from, battle_.created);
  if (from <= until) spells_.add(from, until);
}

// The viewers of a failed edge have no way until they hear an edge again.
void Closing::add_lack_of_way(const Fault& fault, uint32_t edge) {
  const auto silences = close_.silences.find(edge);
  if (silences == close_.silences.end()) return;
  for (const auto& [from, until] : silences->second.ends) {
    if (from <= fault.until) add_spell(std::max(from, fault.from), until);
  }
}

bool Closing::takes_a_watcher(const Fault& fault) const {
  if (fault.kind == Fault::Kind::watcher) return fault.battles.holds(id_);
  return std::ranges::any_of(fault.edges, [&](uint32_t edge) {
    const auto used = close_.edges.find(edge);
    return used != close_.edges.end() && used->second <= fault.until;
  });
}

WallMs Closing::on_time() const {
  return due_ + kAnyCloseMs + (battle_.anybody_abroad() ? 2 * WallMs{regions_.round_trip_ms} : 0);
}

// A spell that begins when the close should already have come earns nothing.
WallMs Closing::earned_by_spells() const {
  WallMs latest = on_time();
  const auto doubt = [this](WallMs end) { return dial_cuts_.contains(end) ? Record::kDialGapMs : 0; };
  for (const auto& [from, until] : spells_.ends) {
    if (std::min(from + doubt(from), until) > latest) break;
    const WallMs length = until - std::min(until, from + doubt(from) + doubt(until));
    const bool brief = length <= kShortSpellMs && until <= zero_;
    latest =
        std::min(latest + length + (brief ? kAfterShortSpellMs : kAfterLongSpellMs), due_ + kLatestCloseMs);
  }
  return latest;
}

// Nothing closes without its stage.
WallMs Closing::latest_allowed() const {
  const WallMs earned = earned_by_spells();
  if (earned < due_ + kLatestCloseMs) return earned;
  Spans withheld;
  for (const Fault& fault : faults_) {
    const bool no_stage = fault.kind == Fault::Kind::no_stage || fault.kind == Fault::Kind::blackout;
    if (no_stage && fault.battles.holds(id_)) withheld.add(fault.from, fault.until + kAnyCloseMs);
  }
  const auto later = withheld.ends.upper_bound(earned);
  return later == withheld.ends.begin() ? earned : std::max(earned, std::prev(later)->second);
}

bool Closing::out_of_time() const {
  return close_.timed != 0 && came_by_ >= close_.timed + kLongestWaitMs &&
         earned_by_spells() >= due_ + kLongestWaitMs;
}

WallMs Closing::clock_ran_until() const {
  return close_.called == 0 ? came_ : std::min(came_, close_.called);
}

Excess Closing::excess() const {
  if (due_ == 0) return {};
  const WallMs came = clock_ran_until();
  const WallMs latest = latest_allowed();
  if (came <= latest) return {};
  std::string example = fmt::format("{} closed {} ms late, where its spells allow {} ms", to_string(id_),
                                    came - due_, latest - due_);
  for (const auto& [from, until] : spells_.ends)
    example += fmt::format(", one of {} ms from {:+} ms", until - from, static_cast<int64_t>(from - due_));
  return {between(latest, came), std::move(example), 1};
}

void Closing::judge_votes(Scores& scores) const {
  judge_outcome(scores);
  judge_winners(scores);
  if (close_.first_closed_answer != 0) {
    // A timed close goes by the stage's clock.
    const WallMs answered = close_.first_closed_answer + (scheduled_ == close_.called ? 0 : kSkewMs);
    scores.expect(Promise::votes, scheduled_ != 0 && answered >= scheduled_,
                  [&] {
                    return fmt::format("a vote in {} was answered closed at {} ms, before the close at {} ms",
                                       to_string(id_), close_.first_closed_answer, scheduled_);
                  },
                  {id_, close_.first_closed_answer});
  }
  if (came_by_ == 0) return;
  scores.expect(Promise::votes, close_.last_saved_sent <= came_by_,
                [&] {
                  return fmt::format("{} counted a vote that was first sent {} ms after its close",
                                     to_string(id_), close_.last_saved_sent - came_by_);
                },
                {id_, came_by_});
  // A call waits for no vote. One that comes after the clock has closed the battle changes nothing.
  if (close_.called != 0 && close_.called <= came_by_) return;
  judge_timely_votes(scores);
  judge_unheard_voters(scores);
}

void Closing::judge_outcome(Scores& scores) const {
  for (const Outcome outcome : close_.outcomes) {
    const bool right = outcome == Outcome::exact || (outcome == Outcome::forced && out_of_time());
    scores.expect(Promise::votes, right && outcome == close_.outcomes.front(),
                  [&] {
                    return fmt::format(
                        "{} has outcome {}, where it is `exact` unless spells made the close 60 s late, and "
                        "never changes",
                        to_string(id_), static_cast<int>(outcome));
                  },
                  {id_, came_});
  }
}

void Closing::judge_winners(Scores& scores) const {
  for (const std::vector<std::string>& winners : close_.winners) {
    const auto describe = [&] {
      return fmt::format("the winners of {} were both [{}] and [{}]", to_string(id_),
                         fmt::join(close_.winners.front(), ","), fmt::join(winners, ","));
    };
    scores.expect(Promise::votes, winners == close_.winners.front(), describe, {id_, came_});
  }
}

// A voter who lacks a timely vote counts, even if that is excused.
void Closing::judge_unheard_voters(Scores& scores) const {
  const bool calm = !close_.voter_fell_silent && std::ranges::none_of(faults_, [&](const Fault& fault) {
    return fault.overlaps(battle_.created, came_by_);
  });
  const uint64_t least = close_.short_voters.size();
  for (const uint64_t stated : close_.unheard_voters) {
    const auto describe = [&] {
      return fmt::format("{} states {} unheard voters, but {}", to_string(id_), stated,
                         stated < least ? fmt::format("{} lack a timely vote", least)
                                        : "no fault struck and none fell silent");
    };
    scores.expect(Promise::votes, stated >= least && (stated == least || !calm), describe, {id_, came_});
  }
}

// Before the viewer's link failed, by an edge that nothing befell.
bool Closing::was_read(const MissedVote& vote) const {
  if (vote.lossy || vote.link_failed < vote.tapped + kSurelyReadMs + vote.round_trip_ms) return false;
  return std::ranges::none_of(faults_, [&](const Fault& fault) {
    return (fault.took(vote.edge) || fault.kind == Fault::Kind::blackout) &&
           fault.overlaps(vote.tapped, came_by_);
  });
}

bool Closing::moved_too_far(const MissedVote& vote) const {
  const auto struck = [&](uint32_t edge) {
    return std::ranges::any_of(faults_, [&](const Fault& fault) {
      return fault.took(edge) && fault.from <= came_by_ && vote.tapped <= fault.until + Plea::kStepMs;
    });
  };
  const WallMs turns = std::ranges::count_if(vote.edges, struck);
  return struck(vote.edge) && 5 * WallMs{vote.round_trip_ms} + turns * kTurnMs > kLongestMoveMs;
}

std::optional<Excuse> Closing::excuse_for(const MissedVote& vote) const {
  if (vote.link_failed <= came_by_ && !was_read(vote)) return Excuse::own_link;
  if (vote.screen_behind) return Excuse::screen_behind;
  if (moved_too_far(vote)) return Excuse::had_to_move;
  const bool faulty =
      std::ranges::any_of(faults_, [&](const Fault& fault) { return fault.overlaps(came_, came_by_); });
  const bool admitted = std::ranges::count(close_.outcomes, Outcome::exact) == 0;
  return out_of_time() && faulty && admitted ? std::optional(Excuse::late_close) : std::nullopt;
}

void Closing::judge_timely_votes(Scores& scores) const {
  for (const auto& [vote, times] : close_.missed) {
    if (const auto excuse = excuse_for(vote)) {
      scores.excuse(Promise::votes, *excuse, times);
      continue;
    }
    scores.violate(
        Promise::votes,
        fmt::format("a vote in {} was tapped on edge {} at {} ms, while its countdown showed time, "
                    "and missed the close at {} ms{}",
                    to_string(id_), vote.edge, vote.tapped, came_by_,
                    out_of_time() ? ". It ran out of time, but is `exact` or no fault was on" : ""),
        times, {id_, vote.tapped, vote.edge});
  }
}

// A timed close that an outage delayed counts from when it came. The bar leaves out the time in which one
// holds up a call.
WallMs Closing::final_counts_from() const {
  const bool delayed = std::ranges::any_of(faults_, [&](const Fault& fault) {
    return fault.is_outage() && stops_voting(fault) && fault.from <= came_ && battle_.created <= fault.until;
  });
  return delayed && due_ != 0 ? std::max(scheduled_, clock_ran_until()) : scheduled_;
}

SlowEnd Closing::slow_end(std::map<WallMs, uint64_t> waits_ms) const {
  const auto late = [this](WallMs at) { return at - std::min(at, scheduled_); };
  SlowEnd end{.timed = due_ != 0 && (close_.called == 0 || close_.called > came_),
              .scheduled = scheduled_,
              .came_ms = late(came_),
              .allowed_ms = due_ == 0 ? 0 : late(latest_allowed()),
              .waits_ms = std::move(waits_ms)};
  const auto final = std::ranges::find_if(
      battle_.indexes, [](const auto& index) { return index.second.header.phase == Phase::result; });
  if (final != battle_.indexes.end()) end.final_cut_ms = late(final->second.cut_from);
  for (const auto& [from, until] : spells_.ends)
    end.spells.emplace_back(static_cast<int64_t>(from - scheduled_), until - from);
  return end;
}

std::optional<SlowEnd> Closing::time(const std::function<Timings&(Sides)>& timings_of, Scores& scores) const {
  if (scheduled_ == 0) return {};
  const bool too_late = excess().excess > 0us;
  if (due_ != 0 && clock_ran_until() > on_time() && !too_late) scores.leave_out(Excuse::spell);
  if (came_ > scheduled_) timings_of({}).close_delay.add(between(scheduled_, came_));
  const WallMs close = final_counts_from();
  std::map<WallMs, uint64_t> waits_ms;
  for (const auto& [key, viewers] : battle_.finals_shown.amounts) {
    const WallMs shown = (key / 256 + 1) * Series::kStepMs;
    const Sides sides = regions_.sides(key % 256, id_);
    Timings& timings = timings_of(sides);
    timings.final_after_close.add(between(std::max(scheduled_, came_), shown), viewers);
    const WallMs from = timed_from(faults_, id_, std::min(close, shown), shown, {sides});
    from <= shown ? timings.final_on_screen.add(between(from, shown), viewers)
                  : scores.leave_out(Excuse::outage, viewers);
    if (from <= shown) waits_ms[shown - from] += viewers;
  }
  if (!too_late && waits_ms.upper_bound(SlowEnd::kSlowMs) == waits_ms.end()) return {};
  return slow_end(std::move(waits_ms));
}

}  // namespace duelcast::check
