#include "check/closing.h"

#include <fmt/format.h>

#include <algorithm>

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

}  // namespace

Closing::Closing(const BattleId& id, const BattleRecord& battle, const std::vector<Fault>& faults)
    : id_(id), battle_(battle), close_(battle.close), faults_(faults), scheduled_(close_.timed) {
  keep_earliest(scheduled_, close_.called);
  if (close_.timed != 0) due_ = close_.timed + to_ms(between(battle.created, close_.confirmed));
  find_close();
  find_spells();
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

void Closing::find_spells() {
  const auto add = [&](WallMs from, WallMs until) {
    if (until >= battle_.created) spells_.add(std::max(from, battle_.created), until);
  };
  spells_ = close_.slow_votes;
  for (const Fault& fault : faults_) {
    if (fault.stops_voting() && fault.battles.holds(id_)) add(fault.from, fault.until);
    if (fault.kind == Fault::Kind::handover && fault.battles.holds(id_)) {
      const WallMs moment = std::clamp(due_, fault.from, fault.until);
      add(moment, moment);
    }
    // The viewers of a failed edge have no way until they have moved.
    for (const uint32_t edge : fault.edges) {
      const auto used = close_.edges.find(edge);
      if (used == close_.edges.end() || used->second > fault.until) continue;
      const WallMs from = std::max(fault.from, used->second);
      add(from, std::min(fault.until, from + to_ms(kMinorityInterrupts)));
    }
  }
}

// A spell that begins when the close should already have come earns nothing.
WallMs Closing::latest_allowed() const {
  WallMs latest = due_ + kAnyCloseMs;
  for (const auto& [from, until] : spells_.ends) {
    if (from > latest) break;
    const WallMs length = until - from;
    latest = std::min(latest + length + (length > kShortSpellMs ? kAfterLongSpellMs : kAfterShortSpellMs),
                      due_ + kLatestCloseMs);
  }
  return latest;
}

WallMs Closing::clock_ran_until() const {
  return close_.called == 0 ? came_ : std::min(came_, close_.called);
}

Excess Closing::excess() const {
  if (due_ == 0) return {};
  const WallMs came = clock_ran_until();
  const WallMs latest = latest_allowed();
  if (came <= latest) return {};
  return {between(latest, came), fmt::format("{} closed {} ms late, where its spells allow {} ms",
                                             to_string(id_), came - due_, latest - due_)};
}

void Closing::judge_votes(Scores& scores) const {
  if (close_.first_closed_answer != 0) {
    // A timed close goes by the stage's clock.
    const WallMs answered = close_.first_closed_answer + (scheduled_ == close_.called ? 0 : kSkewMs);
    scores.expect(Promise::votes, scheduled_ != 0 && answered >= scheduled_, [&] {
      return fmt::format("a vote in {} was answered closed at {} ms, before the close at {} ms",
                         to_string(id_), close_.first_closed_answer, scheduled_);
    });
  }
  if (came_by_ == 0) return;
  scores.expect(Promise::votes, close_.last_saved_sent <= came_by_, [&] {
    return fmt::format("{} counted a vote that was first sent {} ms after its close", to_string(id_),
                       close_.last_saved_sent - came_by_);
  });
  // A call waits for no vote. One that comes after the clock has closed the battle changes nothing.
  if (close_.called == 0 || close_.called > came_by_) judge_timely_votes(scores);
}

void Closing::judge_timely_votes(Scores& scores) const {
  const bool waited_out = close_.timed != 0 && came_by_ >= close_.timed + kLongestWaitMs &&
                          latest_allowed() >= due_ + kLongestWaitMs;
  for (const auto& [link_failed, votes] : close_.timely_closed) {
    if (link_failed <= came_by_) {
      scores.excuse(Promise::votes, Excuse::own_link, votes);
    } else if (waited_out) {
      scores.excuse(Promise::votes, Excuse::late_close, votes);
    } else {
      scores.violate(
          Promise::votes,
          fmt::format(
              "a vote in {} was tapped while its countdown showed time, and missed the close at {} ms",
              to_string(id_), came_by_),
          votes);
    }
  }
}

// A timed close that an outage delayed counts from when it came. The bar leaves out the time in which one
// holds up a call.
WallMs Closing::final_counts_from() const {
  const bool delayed = std::ranges::any_of(faults_, [&](const Fault& fault) {
    return fault.is_outage() && fault.stops_voting() && fault.from <= came_ &&
           battle_.created <= fault.until && fault.battles.holds(id_);
  });
  return delayed && due_ != 0 ? std::max(scheduled_, clock_ran_until()) : scheduled_;
}

void Closing::time(Timings& timings) const {
  if (scheduled_ == 0) return;
  if (came_ > scheduled_) timings.close_delay.add(between(scheduled_, came_));
  const WallMs close = final_counts_from();
  for (const auto& [key, viewers] : battle_.finals_shown.amounts) {
    const WallMs shown = (key / 256 + 1) * Series::kStepMs;
    const WallMs from = timed_from(faults_, id_, std::min(close, shown), shown);
    if (from <= shown) timings.final_on_screen.add(between(from, shown), viewers);
  }
}

}  // namespace duelcast::check
