#include "stage/janitor.h"

namespace duelcast::stage {
namespace {

constexpr Duration kSweepEvery = 500ms;
constexpr Duration kForgetEvery = 5s;

}  // namespace

Janitor::Janitor(Term& term) : term_(term), timer_(term.node, [this] { sweep(); }) {
  timer_.set_in(kSweepEvery);
}

void Janitor::on_change(const Staged& staged) {
  if (staged.battle.outcome == Outcome::pending) return;
  to_expire_.emplace(expiry(staged), staged.serial());
  if (staged.battle.phase == Phase::ended && staged.sequence == 0) {
    to_settle_.emplace(staged.cut_at + term_.node.settings().cut_window, staged.serial());
  }
}

void Janitor::sweep() {
  timer_.set_in(kSweepEvery);
  LaneWatcher& lanes = term_.services.lanes;
  run_due(to_settle_, [&](const Staged& staged) { term_.propose_later(step::Settle{staged.serial()}); });
  run_due(to_expire_, [&](const Staged& staged) { lanes.expire(staged.battle.ballot); });
  retire();
  if (term_.node.now() < forget_at_) return;
  forget_at_ = term_.node.now() + kForgetEvery;
  const auto& battles = term_.state.battles();
  lanes.forget_below(term_.shard,
                     battles.empty() ? term_.state.books().last_serial + 1 : battles.begin()->first);
}

void Janitor::retire() {
  const uint64_t stored = term_.services.archive.stored_by_majority(term_.shard);
  const uint64_t limit = std::min(stored, term_.services.archive.stored(term_.shard));
  uint64_t sequence = term_.state.books().retired;
  for (; sequence < limit; ++sequence) {
    const Staged* next = term_.state.find_result(sequence + 1);
    if (next == nullptr || expiry(*next) > term_.node.now()) break;
  }
  if (sequence > term_.state.books().retired) term_.propose_later(step::Retire{sequence});
}

void Janitor::run_due(Agenda& agenda, const std::function<void(const Staged&)>& act) {
  while (!agenda.empty() && agenda.begin()->first <= term_.node.now()) {
    if (const Staged* staged = term_.state.find(agenda.extract(agenda.begin()).value().second)) act(*staged);
  }
}

}  // namespace duelcast::stage
