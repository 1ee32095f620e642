#include "stage/voting_clock.h"

#include <algorithm>

#include "contracts/model/deadlines.h"

namespace duelcast::stage {
namespace {

// An edge keeps a vote for this long, so a shorter wait costs nobody a retry.
constexpr Duration kBreak = deadline::kVoteRetry;
// Clients and TCP back off, so they need longer to come back from a break of over this.
constexpr Duration kLongBreak = 3s;
// The close needs a blank from its last half second. Its journey then makes no close late.
constexpr Duration kOldestProof = 500ms;
constexpr Duration kFlowingFor = 500ms;
constexpr Duration kLookEvery = 50ms;

const CutHeader& newest_cut(const Staged& staged) { return staged.timeline.cuts.rbegin()->second.header; }

// After a restart of the whole cell only the wall clock can tell. It is not believed beyond an interruption,
// so a wrong one can use up the time for waiting, but cannot close a battle early by itself.
Time newest_cut_at(const Staged& staged, const Node& node) {
  if (staged.cut_proposed > node.now() - deadline::kCutsKept) return staged.cut_proposed;
  const Duration gap = 1ms * static_cast<int64_t>(node.world().wall_ms() - newest_cut(staged).cut_ms);
  if (gap > deadline::kCutsKept) return staged.cut_at;
  return std::min(staged.cut_at, node.now() - std::min(gap, deadline::kLongestStop));
}

// A break that hardly outlasts the edges' patience has dropped hardly any vote, and may be only a lag.
Duration wait_after(Duration outage) {
  if (outage > kLongBreak) return deadline::kWaitAfterLongBreak;
  return std::min(outage - kBreak, deadline::kWaitAfterBreak);
}

}  // namespace

VotingClock::VotingClock(Term& term, const Staged& staged, Time slot)
    : term_(term), staged_(staged), slot_(slot), close_(term.node, [this] { try_close(); }) {
  const Time cut_at = newest_cut_at(staged, term.node);
  cut_due_ = cut_at + staged.period();
  created_ = cut_at - staged.age();
  if (newest_cut(staged).has(CutHeader::kClockStopped)) broken_ = proof_from_ = cut_at;
  close_.set_soon();
}

void VotingClock::stamp(step::MakeCut& cut) {
  look();
  cut.stopped = broken_ != kNever && staged_.may_stop();
  cut.age_ms = (term_.node.now() - created_) / 1ms;
  cut.wait_ms = std::max<Duration>(not_before_ - term_.node.now(), 0s) / 1ms;
}

void VotingClock::on_cut(Time next_slot) {
  note_missed_cuts();
  cut_due_ = slot_ = next_slot;
  if (newest_cut(staged_).countdown == 0) close_.set_soon();
}

bool VotingClock::flowing() const { return proved_ > term_.node.now() - kFlowingFor; }

void VotingClock::note_missed_cuts() {
  if (term_.node.now() <= cut_due_ + kBreak) return;
  broken_ = std::min(broken_, cut_due_);
  proof_from_ = term_.node.now();
}

void VotingClock::look() {
  const Time now = term_.node.now();
  const auto [proved, waiting] = term_.proof.read(staged_.battle);
  proved_ = proved;
  note_missed_cuts();
  const bool missing = waiting < now - kBreak;
  if (missing) broken_ = std::min(broken_, waiting);
  if (broken_ == kNever) return;
  const bool over = !missing && proved >= proof_from_;
  // Also during the break, so that the cuts tell the next leader.
  if (over || staged_.may_stop()) not_before_ = std::max(not_before_, now + wait_after(now - broken_));
  if (over) broken_ = kNever;
}

// Closing between two cuts lets the very next one show the result.
void VotingClock::try_close() {
  look();
  if (newest_cut(staged_).countdown > 0) return;
  const Time now = term_.node.now();
  const Time on_time = created_ + staged_.voting_time() + deadline::kGrace;
  // Only after the last cut of the grace, since cuts are the proof that the shard itself commits.
  const Duration after_slot = staged_.voting_left() - staged_.period();
  const Time due = std::min(std::max(after_slot <= 0s ? slot_ + after_slot : kNever, not_before_),
                            on_time + deadline::kLatestClose);
  if (now >= due && (proved_ >= due - kOldestProof || now >= on_time + deadline::kLongestStop))
    return term_.propose(step::CloseVoting{staged_.serial()});
  close_.set(std::min(now < due ? due : kNever, now + kLookEvery));
}

}  // namespace duelcast::stage
