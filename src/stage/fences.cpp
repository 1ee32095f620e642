#include "stage/fences.h"

#include "base/hash.h"

namespace duelcast::stage {

bool Fences::pass(const Ask& ask) {
  if (std::holds_alternative<command::Read>(ask.command)) return true;
  const Fence fence = is_reversible(ask.command) ? ask.fence : issue();
  uint64_t& highest = highest_[slot(ask.battle)];
  if (fence.term != term_ || fence.number < highest) return false;
  highest = fence.number;
  return true;
}

size_t Fences::slot(const BattleId& id) { return mix64(id.nonce, 0) % kSlots; }

bool is_reversible(const command::Command& command) {
  if (const auto* unseat = std::get_if<command::UnseatHost>(&command)) return !unseat->remove;
  if (const auto* end = std::get_if<command::End>(&command)) return end->next.has_value();
  return !std::holds_alternative<command::Create>(command) &&
         !std::holds_alternative<command::Read>(command) &&
         !std::holds_alternative<command::Close>(command) &&
         !std::holds_alternative<command::TakeDown>(command);
}

}  // namespace duelcast::stage
