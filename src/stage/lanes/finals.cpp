#include "stage/lanes/finals.h"

#include <spdlog/spdlog.h>

#include "stage/lanes/spills.h"

namespace duelcast::stage {
namespace {

// A lane answers only a seal that it has logged before.
constexpr Duration kSealAgainAfter = 100ms;

}  // namespace

Finals::Finals(Term& term, const Uses& uses)
    : term_(term),
      uses_(uses),
      lost_(term.node.metrics().counter("stage_finals_lost_total",
                                        "Finals withheld because a tally cell lost counted votes")) {}

void Finals::on_change(const Staged& staged, HostSet barred) {
  const Battle& battle = staged.battle;
  const uint64_t serial = staged.serial();
  if (battle.outcome != Outcome::pending) {
    sealing_.erase(serial);
    const bool is_new = proposed_.erase(serial) > 0;
    const bool takes_down = battle.taken_down && taking_down_.insert(serial).second;
    if (is_new || takes_down) seal(staged);
    if (takes_down) timer_.set_by(term_.node.now() + kSealAgainAfter);
    if (!is_new || battle.outcome != Outcome::lost) return;
    ++lost_;
    spdlog::error("battle {} has no final, because a tally cell lost counted votes", to_string(battle.id));
  } else if (battle.phase != Phase::voting && staged.unheard.empty() && !proposed_.contains(serial)) {
    if (staged.lanes_imply_winners(barred)) return propose(serial);
    sealing_.insert(serial);
    seal(staged);
    timer_.set_by(term_.node.now() + kSealAgainAfter);
  }
}

// A backup may not know the lanes that a spill has added.
void Finals::on_sealed(const tally::Sealed& sealed) {
  const uint64_t serial = sealed.poll.serial;
  const Staged* staged = term_.state.find(serial);
  if (staged == nullptr || std::ranges::count(staged->battle.ballot.first_lanes(), sealed.lane) == 0) return;
  if (sealed.taken_down) taking_down_.erase(serial);
  if (sealing_.contains(serial)) propose(serial);
}

void Finals::propose(uint64_t serial) {
  sealing_.erase(serial);
  proposed_.insert(serial);
  term_.propose(step::Finalize{serial, term_.notifies()});
}

void Finals::seal(const Staged& staged) {
  for (size_t lane = 0; lane < staged.maxima.size(); ++lane)
    add_seal(staged, lane, uses_.lanes.orders_for(staged.battle.ballot.lanes[lane]));
}

// A restored stage calls a battle lost if its tally has been removed, so that names no other winners.
void Finals::seal_again() {
  for (const uint64_t serial : std::set(sealing_)) {
    const Staged& staged = *term_.state.find(serial);
    uses_.means.removed(staged.battle.ballot.lanes.front().cell) ? propose(serial) : seal(staged);
  }
  for (const uint64_t serial : taking_down_) seal(*term_.state.find(serial));
  if (!sealing_.empty() || !taking_down_.empty()) timer_.set_in(kSealAgainAfter);
}

}  // namespace duelcast::stage
