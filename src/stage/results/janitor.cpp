#include "stage/results/janitor.h"

#include <spdlog/spdlog.h>

namespace duelcast::stage {
namespace {

constexpr Duration kSweepEvery = 500ms;
constexpr Duration kDropEvery = 10s;
// Edges report at once when a battle has ended, and to a new leader within a second.
constexpr Duration kLastUsageDue = 3s;

}  // namespace

Janitor::Janitor(Term& term, const Uses& uses)
    : term_(term), uses_(uses), timer_(term.node, [this] { sweep(); }) {
  timer_.set_in(kSweepEvery);
}

void Janitor::on_change(const Staged& staged) {
  if (staged.battle.outcome == Outcome::pending) return;
  if (awaits_ledger(staged.battle)) {
    awaiting_ledgers_.insert(staged.serial());
    uses_.archive.ledgers().secure(staged.battle);
    // Settling only drops its cuts meanwhile, which would hold up every snapshot.
    if (staged.timeline.cuts.empty()) return;
  }
  if (staged.battle.phase == Phase::ended && staged.sequence == 0) {
    const Time reported = std::max(staged.cut_at, term_.began) + kLastUsageDue;
    to_settle_.emplace(std::max<Time>(staged.cut_at + staged.battle.window(), reported), staged.serial());
  }
}

void Janitor::sweep() {
  timer_.set_in(kSweepEvery);
  // A sequence that some store has already must not be given out again.
  const bool in_step = !term_.state.books().eras.in_doubt;
  while (in_step && !to_settle_.empty() && to_settle_.begin()->first <= term_.node.now()) {
    term_.propose_later(step::Settle{to_settle_.extract(to_settle_.begin()).value().second});
  }
  std::erase_if(awaiting_ledgers_, [this](uint64_t serial) {
    const Staged* staged = term_.state.find(serial);
    return staged == nullptr || !awaits_ledger(staged->battle) || decide_ledger(*staged);
  });
  for (const BattleId& id : uses_.archive.ledgers().with_no_member(term_.shard)) {
    const Staged* staged = term_.state.find(id);
    if (staged != nullptr && staged->battle.ledger == Ledger::stored) decide_ledger(*staged);
  }
  retire();
  drop_results();
}

// A tally cell that was founded anew may yet get its own disks back. One that is out of reach is waited for
// as long as the result would be kept.
bool Janitor::decide_ledger(const Staged& staged) {
  const Ledgers& ledgers = uses_.archive.ledgers();
  const CellSettings& settings = uses_.settings;
  const Time now = term_.node.now();
  const auto limits = settings.agreed();
  const bool stored = ledgers.with_majority(staged.battle.id);
  const bool gone = ledgers.lost(staged.battle.id) && now >= ids_kept_until(staged, settings);
  const bool too_old = limits && now >= staged.final_at + 1ms * static_cast<int64_t>(limits->keep_results_ms);
  if (!stored && !gone && !too_old) return false;
  if (!stored)
    spdlog::error("the gifts of battle {} cannot be listed, as its lanes lack them",
                  to_string(staged.battle.id));
  term_.propose_later(step::DecideLedger{staged.serial(), stored ? Ledger::stored : Ledger::missing});
  return true;
}

void Janitor::drop_results() {
  if (term_.node.now() < drop_from_) return;
  const std::optional<step::DropThrough> drop = uses_.archive.ages().drop_for(term_.shard);
  if (!drop) return;
  drop_from_ = term_.node.now() + kDropEvery;
  term_.propose_later(*drop);
}

void Janitor::retire() {
  const uint64_t stored = uses_.archive.stored_by_majority(term_.shard);
  const uint64_t limit = std::min(stored, uses_.archive.stored(term_.shard));
  uint64_t sequence = term_.state.books().retired;
  for (; sequence < limit; ++sequence) {
    const Staged* next = term_.state.find_result(sequence + 1);
    if (next == nullptr || expiry_of(*next, uses_.settings) > term_.node.now()) break;
  }
  if (sequence > term_.state.books().retired) term_.propose_later(step::Retire{sequence});
}

}  // namespace duelcast::stage
