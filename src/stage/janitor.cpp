#include "stage/janitor.h"

namespace duelcast::stage {
namespace {

constexpr Duration kSweepEvery = 500ms;

}  // namespace

Janitor::Janitor(Term& term) : term_(term), timer_(term.node, [this] { sweep(); }) {
  timer_.set_in(kSweepEvery);
}

void Janitor::on_change(const Staged& staged) {
  if (staged.battle.outcome == Outcome::pending) return;
  if (staged.battle.phase == Phase::ended && staged.sequence == 0) {
    to_settle_.emplace(staged.cut_at + term_.node.settings().cut_window, staged.serial());
  }
}

void Janitor::sweep() {
  timer_.set_in(kSweepEvery);
  while (!to_settle_.empty() && to_settle_.begin()->first <= term_.node.now()) {
    term_.propose_later(step::Settle{to_settle_.extract(to_settle_.begin()).value().second});
  }
  retire();
}

void Janitor::retire() {
  const uint64_t stored = term_.services.archive.stored_by_majority(term_.shard);
  const uint64_t limit = std::min(stored, term_.services.archive.stored(term_.shard));
  uint64_t sequence = term_.state.books().retired;
  for (; sequence < limit; ++sequence) {
    const Staged* next = term_.state.find_result(sequence + 1);
    if (next == nullptr || expiry_of(*next, term_.services.settings) > term_.node.now()) break;
  }
  if (sequence > term_.state.books().retired) term_.propose_later(step::Retire{sequence});
}

}  // namespace duelcast::stage
