#include "check/pleas.h"

#include <fmt/format.h>

#include <algorithm>

#include "model/deadlines.h"

namespace duelcast::check {
namespace {

constexpr Duration kWayBack = 2s;

bool touched(const Fault& fault, const BattleId& battle, const Plea& plea) {
  if (!fault.overlaps(plea.from, plea.until)) return false;
  if (plea.kind == Plea::Kind::tap_given_up) return fault.took(plea.edge) && plea.from <= fault.until;
  // A picture needs no tally.
  if (fault.kind == Fault::Kind::tally || fault.kind == Fault::Kind::lanes) return false;
  return fault.battles.holds(battle) || fault.took(plea.edge) || fault.took(plea.lost_edge);
}

// A picture must go on within 2 s of a minority's failure however long that lasts.
WallMs end_of_interruption(const Fault& fault, const Plea& wait) {
  if (fault.kind == Fault::Kind::role) return fault.until;
  return std::min(fault.until, std::max(fault.from, wait.from) + to_ms(deadline::kSwitch));
}

void judge_wait(const BattleId& battle, const Plea& wait, std::span<const Fault> faults, WayBack& worst) {
  WallMs end = wait.from + wait.own_ms;
  for (const Fault& fault : faults) {
    if (touched(fault, battle, wait)) end = std::max(end, end_of_interruption(fault, wait));
  }
  end = std::min(end, wait.until);
  if (wait.excess(end) <= worst.excess) return;
  worst = {wait.excess(end),
           fmt::format("a viewer of {} on edge {} had no live picture for {} ms until {} ms, and was "
                       "interrupted for the first {} ms",
                       to_string(battle), wait.edge, wait.until - wait.from, wait.until, end - wait.from)};
}

}  // namespace

Duration Plea::excess(WallMs end) const {
  const WallMs allowed = end + 5 * WallMs{round_trip_ms} + (end - from) / (low_rung ? 3 : 10);
  return std::chrono::milliseconds(static_cast<int64_t>(until - allowed)) - kWayBack;
}

void judge_pleas(const BattleId& battle, const Pleas& pleas, std::span<const Fault> faults, Scores& scores,
                 WayBack& worst) {
  for (const auto& entry : pleas) {
    const Plea& plea = entry.first;
    const uint64_t viewers = entry.second;
    if (plea.kind == Plea::Kind::wait_for_picture) {
      judge_wait(battle, plea, faults, worst);
      continue;
    }
    const bool bridge = plea.kind == Plea::Kind::bridge;
    if (std::ranges::any_of(faults, [&](const Fault& fault) { return touched(fault, battle, plea); })) {
      if (!bridge) scores[Promise::switching].excused += viewers;
      continue;
    }
    scores.violate(
        bridge ? Promise::gapless : Promise::switching,
        fmt::format("a viewer of {} on edge {} {} at {} ms, and no fault had touched it", to_string(battle),
                    plea.edge, bridge ? "was sent a bridge" : "had to refuse a tap itself", plea.until),
        viewers);
  }
}

}  // namespace duelcast::check
