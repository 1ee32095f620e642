#include "check/pleas.h"

#include <fmt/format.h>

#include <algorithm>

namespace duelcast::check {
namespace {

using Cause = Fault::Kind;

bool touched(const Fault& fault, const BattleId& battle, const Plea& plea) {
  if (!fault.overlaps(plea.from, plea.until)) return false;
  if (plea.kind == Plea::Kind::tap_given_up) return fault.took(plea.edge) && plea.from <= fault.until;
  if (fault.only_for_close() || !fault.reaches(plea.sides)) return false;
  // A picture needs no tally.
  if (fault.kind == Cause::tally || fault.kind == Cause::lanes) return false;
  // A lag explains bridges, but earns no time.
  if (fault.kind == Cause::lag && plea.kind != Plea::Kind::bridge) return false;
  return fault.battles.holds(battle) || fault.befell(plea.edge) || fault.befell(plea.lost_edge);
}

WallMs end_of_interruption(const Fault& fault, const Plea& wait) {
  if (fault.is_outage()) return std::min(fault.until, wait.until);
  return std::min({fault.until, wait.until, std::max(fault.from, wait.from) + to_ms(kMinorityInterrupts)});
}

}  // namespace

Duration Plea::excess(WallMs end) const {
  return between(end, until) - Vantage{sides, round_trip_ms, low_rung}.way_back_limit(between(from, end));
}

void PleaJudge::hear(const BattleId& battle, const Pleas& pleas) {
  for (const auto& entry : pleas) {
    const Plea& plea = entry.first;
    const uint64_t viewers = entry.second;
    if (plea.kind == Plea::Kind::wait_for_picture) {
      judge_wait(battle, plea, viewers);
      continue;
    }
    const bool bridge = plea.kind == Plea::Kind::bridge;
    const Promise promise = bridge ? Promise::gapless : Promise::switching;
    if (std::ranges::any_of(faults_, [&](const Fault& fault) { return touched(fault, battle, plea); })) {
      scores_.excuse(promise, Excuse::fault, viewers);
      continue;
    }
    scores_.violate(
        promise,
        fmt::format("a viewer of {} on edge {} {} at {} ms, and no fault had touched it{} in {} ms",
                    to_string(battle), plea.edge, bridge ? "was sent a bridge" : "had to refuse a tap itself",
                    plea.until,
                    plea.lost_edge == plea.edge ? "" : fmt::format(" there or on edge {}", plea.lost_edge),
                    plea.until - plea.from),
        viewers, {battle, plea.until, plea.edge});
  }
}

// Slow nodes may interrupt a viewer once. A wait that another fault explains does not use that up.
bool PleaJudge::interrupted_before(const Fault& slow, const BattleId& battle, const Plea& wait) const {
  Plea last = wait;
  last.from = last.until = wait.last_wait;
  return wait.last_wait > slow.from && std::ranges::none_of(faults_, [&](const Fault& fault) {
           return fault.kind != Cause::slow && touched(fault, battle, last);
         });
}

void PleaJudge::judge_wait(const BattleId& battle, const Plea& wait, uint64_t viewers) {
  WallMs end = wait.from + wait.own_ms;
  const Fault* blackout = nullptr;
  for (const Fault& fault : faults_) {
    if (!touched(fault, battle, wait)) continue;
    if (fault.kind == Cause::slow && interrupted_before(fault, battle, wait)) continue;
    end = std::max(end, end_of_interruption(fault, wait));
    if (fault.kind == Cause::blackout && (blackout == nullptr || fault.from > blackout->from))
      blackout = &fault;
  }
  const Duration excess = wait.excess(end);
  if (excess <= 0us) return scores_.leave_out(Excuse::fault, viewers);
  std::string example = fmt::format(
      "a viewer of {} on edge {} had no live picture for {} ms until {} ms, and was interrupted for the "
      "first {} ms",
      to_string(battle), wait.edge, wait.until - wait.from, wait.until, end - wait.from);
  if (blackout == nullptr) return ways_back_.without_blackout.keep_worst({excess, std::move(example)});

  // A wait that begins after the blackout has only what is left of the extra time.
  Plea whole = wait;
  whole.from = std::min(wait.from, blackout->from);
  const Duration beyond = whole.excess(wait.from <= blackout->until ? end : blackout->until);
  scores_.leave_out(Excuse::blackout, viewers);
  if (beyond <= kCrowdExtra) return;
  auto& late = ways_back_.blackouts[blackout->from].late[{
      std::min(excess, beyond - kCrowdExtra).count(), std::min(excess, beyond - kStragglerExtra).count()}];
  late.viewers += viewers;
  late.example = std::move(example);
}

void WaysBack::merge(const WaysBack& other) {
  without_blackout.keep_worst(other.without_blackout);
  for (const auto& [start, more] : other.blackouts) {
    Blackout& blackout = blackouts[start];
    blackout.begun += more.begun;
    blackout.ended += more.ended;
    for (const auto& [excess, group] : more.late)
      blackout.late.try_emplace(excess, Stragglers{0, group.example}).first->second.viewers += group.viewers;
  }
}

Excess WaysBack::worst() const {
  Excess worst = without_blackout;
  for (const auto& [start, blackout] : blackouts) {
    const uint64_t all = blackout.begun - blackout.ended;
    uint64_t late = 0;
    for (const auto& [excess, group] : blackout.late) {
      late += group.viewers;
      worst.keep_worst({Duration(late <= all / 100 ? excess.second : excess.first),
                        fmt::format("{}, and {} of {} viewers were as late after that blackout",
                                    group.example, late, all)});
    }
  }
  return worst;
}

}  // namespace duelcast::check
