#include "stage/close/voting_clock.h"

#include <algorithm>

#include "contracts/model/deadlines.h"
#include "contracts/placement/homes.h"

namespace duelcast::stage {
namespace {

constexpr Duration kBreak = 1s;
constexpr Duration kLateCut = 80ms;
constexpr Duration kOthersAnswer = 250ms;
// A lesser correction of the clocks is not worth a write.
constexpr WallMs kClockErrorMs = 750;

// A snapshot on disk has no cuts, and an accepted loss can take the entries after it. The next cut then
// tells.
const CutHeader& newest_cut(const Staged& staged) {
  static const CutHeader unknown{.countdown = 1};
  return staged.timeline.cuts.empty() ? unknown : staged.timeline.cuts.rbegin()->second.header;
}

// 0 if that cut is not known.
WallMs born_by_newest_cut(const Staged& staged) {
  const WallMs cut_ms = newest_cut(staged).cut_ms;
  return cut_ms - std::min(cut_ms, staged.age_ms);
}

// When its age was 0: by the time on which most members agreed, or else by its last leader's.
WallMs born_ms(const Staged& staged) {
  if (staged.roll && staged.roll->born_ms != 0) return staged.roll->born_ms;
  return newest_cut(staged).cut_ms - staged.age() / 1ms;
}

}  // namespace

VotingClock::VotingClock(Term& term, const Uses& uses, const Staged& staged, const Watchers& watchers,
                         Time slot)
    : term_(term),
      uses_(uses),
      staged_(staged),
      watchers_(watchers),
      slot_(slot),
      created_(staged.is_dated(term.node.now()) ? staged.born : staged.cut_at - staged.age()),
      born_by_cuts_(born_by_newest_cut(staged)),
      awaits_tally_(staged.battle.newest == 0 && newest_cut(staged).has(CutHeader::kClockStopped)),
      close_(std::in_place, term, uses.calls, staged, watchers, created_),
      step_(term.node, [this] { step(); }) {
  const Time now = term.node.now();
  if (!staged.is_dated(term.node.now()))
    undated_ = {born_ms(staged) + staged.age() / 1ms, staged.age(), staged.roll && staged.roll->born_ms != 0,
                now - staged.age(),
                !staged.timeline.cuts.empty() && !newest_cut(staged).has(CutHeader::kStale)};
  const bool restarted = undated_.has_value();
  date();
  if (staged.roll) {
    if (!restarted) born_on_ = staged.roll->born.size();
    const Duration lost = 1ms * static_cast<int64_t>(staged.roll->lost_ms);
    close_->inherit(staged.roll->watchers, lost == 0s ? kLongAgo : std::min(now, created_ + lost));
  }
  const bool missed_cuts = restarted || now > created_ + staged.age() + staged.period() + kBreak;
  if (missed_cuts || (!staged.roll && staged.battle.newest > 0))
    close_->lose(now, {calls::Blame::Cause::leader});
  if (!missed_cuts && !newest_cut(staged).has(CutHeader::kClockStopped)) listens_from_ = now;
  if (!newest_cut(staged).has(CutHeader::kStale)) lanes_known_ = created_ + staged.age();
  step_.set_soon();
}

bool VotingClock::holds_cut() {
  date();
  return checks_gap_;
}

Step VotingClock::stamped(step::MakeCut cut) {
  date();
  // The next cut is on time again, so a countdown that began with a late one would run short.
  const bool begins_late =
      *staged_.battle.newest + 1 == staged_.clock_start.cut && term_.node.now() > slot_ + kLateCut;
  cut.stopped = (look() || begins_late || may_be_in_break()) && staged_.may_stop();
  cut.age_ms = (term_.node.now() - created_) / 1ms;
  Roll roll = staged_.roll.value_or(Roll());
  roll.watchers = close_->staked();
  if (const auto wall = uses_.archive.time().agreed(); wall && !undated_) {
    const WallMs born = *wall - cut.age_ms;
    if (std::max(born, roll.born_ms) - std::min(born, roll.born_ms) > kClockErrorMs) roll.born_ms = born;
  }
  if (!undated_ && uses_.time.machines_heard() > born_on_) {
    born_on_ = uses_.time.machines_heard();
    roll.born = uses_.time.on_boot_clocks(created_);
  }
  if (const Duration lost = close_->unsettled() - created_; lost > 0s)
    roll.lost_ms = std::max<uint64_t>(roll.lost_ms, lost / 1ms);
  if (roll != staged_.roll) cut.roll = std::move(roll);
  // Viewers tell a late cut from a late delivery by its time. One cut shows them the gap, and the next may go
  // back to this leader's clock.
  const WallMs paced_ms = born_by_cuts_ + cut.age_ms;
  const bool after_gap = cut.age_ms > staged_.age_ms + (staged_.period() + kLateCut) / 1ms;
  if (after_gap && paced_ms > term_.node.world().wall_ms() + kLateCut / 1ms)
    return step::MakeDatedCut{std::move(cut), paced_ms};
  return cut;
}

// Most wall clocks may have jumped either way, so they tell a gap only if no other clock has measured it.
void VotingClock::date() {
  checks_gap_ = undated_ && awaits_other_clocks();
  if (!undated_ || checks_gap_) return;
  const std::optional<Duration> gap = measured_gap();
  if (!gap) return date_by_wall_clocks();
  created_ = std::min(created_, term_.node.now() - *gap - undated_->age);
  undated_.reset();
}

bool VotingClock::awaits_other_clocks() {
  const Time now = term_.node.now();
  asked_ = std::min(asked_, now);
  if (now >= asked_ + kOthersAnswer) return false;
  const bool awaits_machines = uses_.time.ask(born());
  return awaits_machines || (!uses_.lanes.last_led(term_.shard) && !uses_.time.since(born()));
}

std::span<const BootMoment> VotingClock::born() const {
  return staged_.roll ? std::span(staged_.roll->born) : std::span<const BootMoment>();
}

// A leader since this member's restart that has made no cut has not ended the gap.
std::optional<Duration> VotingClock::lanes_gap() const {
  const std::optional<Time> led = uses_.lanes.last_led(term_.shard);
  if (!led || *led == kLongAgo || *led >= staged_.cut_at) return std::nullopt;
  return term_.node.now() - *led;
}

// A lane that was silent at the newest cut has lacked the shard for longer than the gap.
std::optional<Duration> VotingClock::measured_gap() const {
  const std::optional<Duration> true_age = uses_.time.since(born());
  if (true_age) return *true_age - undated_->age;
  return undated_->heard_lanes ? lanes_gap() : std::nullopt;
}

// Clocks that disagree are not believed beyond an interruption, so they cannot close a battle early. One
// alone is not believed at all, since it could use up the time for waiting.
void VotingClock::date_by_wall_clocks() {
  const Archive& archive = uses_.archive;
  const Time now = term_.node.now();
  const auto [cut_ms, age, by_agreement, without_gap, heard_lanes] = *undated_;
  if (by_agreement) {
    const std::optional<Duration> gap = archive.time().since(cut_ms);
    if (gap) created_ = std::min(created_, now - std::min(*gap, lanes_gap().value_or(*gap)) - age);
    if (!gap && !archive.time().has_heard_all()) return;
    if (gap || archive.time().agreed()) return undated_.reset();
  }
  const WallMs wall = archive.reached_time();
  if (wall == 0) return;
  const Time created = now - 1ms * static_cast<int64_t>(wall - cut_ms) - age;
  if (created >= without_gap - deadline::kCutsKept)
    created_ = std::min(created_, std::max(created, without_gap - deadline::kLongestStop));
  if (!by_agreement) undated_.reset();
}

void VotingClock::on_cut(Time next_slot) {
  if (close_->of_overtime() != staged_.battle.overtime) {
    std::vector<NodeId> staked = close_->staked();
    const Time unsettled = close_->unsettled();
    close_.emplace(term_, uses_.calls, staged_, watchers_, created_).inherit(std::move(staked), unsettled);
    past_zero_ = false;
    uncut_grace_ = 0s;
  }
  look();
  if (past_zero_ && term_.node.now() <= slot_ + kBreak) uncut_grace_ += next_slot - slot_ - staged_.period();
  past_zero_ = newest_cut(staged_).countdown == 0;
  slot_ = next_slot;
  if (!undated_) born_by_cuts_ = born_by_newest_cut(staged_);
  if (staged_.battle.on_air.feeding != 0) close_->fed();
  if (past_zero_) step_.set_soon();
}

void VotingClock::take(const CallPost::Address& from, const calls::Mark& mark) {
  close_->take(from, mark);
  step_.set_soon();
}

// A new leader that has yet to hear a lane cannot tell for how long the last had missed it.
bool VotingClock::may_be_in_break() const {
  const Time now = term_.node.now();
  return now <= listens_from_ + kBreak && now > lanes_known_ + kBreak &&
         !uses_.lanes.current_within(staged_.battle.ballot, kBreak);
}

bool VotingClock::look() {
  const Time now = term_.node.now();
  if (awaits_tally_) {
    const Cell* cell = term_.node.fleet().find_cell(staged_.battle.ballot.lanes.front().cell);
    awaits_tally_ = cell != nullptr && !uses_.choice.is_led(*cell) && staged_.age() < kBreak;
  }
  const bool broken = now > listens_from_ + kBreak &&
                      (awaits_tally_ || !uses_.lanes.current_within(staged_.battle.ballot, kBreak) ||
                       uses_.lanes.lacks_room(staged_.battle.ballot, kBreak) ||
                       uses_.lanes.lacks_way(staged_.battle.ballot) || no_edge_works());
  if (broken || now > slot_ + kBreak) close_->lose(now, {calls::Blame::Cause::stop});
  return broken;
}

// Hosts' chunks keep a node hearing edges. Without any it has to ask, since a link that is not in use counts
// as healthy. One that drains is heard, but takes no votes.
bool VotingClock::no_edge_works() {
  Node& node = term_.node;
  if (node.hearing().last_heard(Role::edge) > node.now() - kBreak &&
      !node.fleet().homes().any_drains(Role::edge))
    return false;
  bool any = false;
  for (const NodeId edge : close_->fallbacks()) {
    if (node.fleet().find(edge)->draining || !node.healthy(edge)) continue;
    any = true;
    Time& asked = uses_.edges_asked[edge];
    if (node.now() > asked + kBreak) {
      asked = node.now();
      node.send(edge, calls::Calls{});
    }
  }
  return !any;
}

// Closing between two cuts lets the very next one show the result.
void VotingClock::step() {
  if (newest_cut(staged_).countdown > 0 || staged_.battle.on_air.countdown > 0) return;
  look();
  const Time on_time = created_ + staged_.scheduled_close();
  // The countdown has jumped over the cuts that were missed beyond the longest stop.
  const Time latest = on_time + deadline::kLongestStop + staged_.period();
  // Only after the last cut of the grace, since cuts are the proof that the shard itself commits.
  const Duration after_slot =
      std::min(staged_.voting_left() - staged_.period() - uncut_grace_, latest - slot_);
  // A member whose clock has made up for a pause can have slots that are up to a period early.
  const Time due = std::max(slot_ + after_slot, on_time);
  step_.set(close_->step({.due = due, .fixed = after_slot <= 0s, .on_time = on_time}));
}

}  // namespace duelcast::stage
