#include "stage/commands/fences.h"

#include "common/battles/rules.h"

namespace duelcast::stage {
namespace {

// Never 0, which is where a fence of unknown age is dated back to.
uint64_t number_at(Time time) { return 1 + (time - kLongAgo) / 1us; }

}  // namespace

Fences::Fences(uint64_t term, const CommandTimes& earlier, Time now) : term_(term), last_(number_at(now)) {
  for (size_t slot = 0; slot < slots_.size(); ++slot) {
    const uint64_t number = number_at(earlier.of(slot));
    slots_[slot] = {number, number};
  }
}

bool Fences::pass(const Ask& ask, Time now) {
  const auto slot = CommandTimes::slot(ask.battle, ask.command);
  if (!slot) return true;
  const Fence fence = can_undo(ask.command) ? ask.fence : issue({}, now);
  if (fence.term != term_ || fence.first > last_) return false;
  Slot& passed = slots_[*slot];
  // A repeat that follows itself undoes nothing, nor does a call that was sent after the latest.
  const bool follows =
      fence.first == passed.latest ||
      (fence.connection != 0 && fence.connection == passed.connection && fence.place >= passed.place);
  if (fence.number < passed.highest && !follows) return false;
  passed = {std::max(passed.highest, fence.first), fence.first, fence.connection, fence.place};
  return true;
}

Fence Fences::issue(const Fence& before, Time now) {
  last_ = std::max(last_ + 1, number_at(now));
  return {term_, last_, before.term == term_ ? before.first : last_};
}

uint64_t Fences::latest(const BattleId& id, const command::Command& command) const {
  const auto slot = CommandTimes::slot(id, command);
  return slot ? slots_[*slot].latest : 0;
}

}  // namespace duelcast::stage
