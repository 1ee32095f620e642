#include "stage/fences.h"

#include "base/hash.h"

namespace duelcast::stage {

bool Fences::pass(const Ask& ask, Time now) {
  if (std::holds_alternative<command::Read>(ask.command) ||
      std::holds_alternative<command::Create>(ask.command))
    return true;
  const Fence fence = can_undo(ask.command) ? ask.fence : issue({}, now);
  if (fence.term != term_ || fence.first > last_) return false;
  Slot& passed = slots_[slot(ask.battle, ask.command)];
  // A repeat that follows itself undoes nothing.
  if (fence.number < passed.highest && fence.first != passed.latest) return false;
  passed = {std::max(passed.highest, fence.first), fence.first};
  return true;
}

Fence Fences::issue(const Fence& before, Time now) {
  last_ = std::max<uint64_t>(last_ + 1, kBegun + (now - start_) / 1us);
  return {term_, last_, before.term == term_ ? before.first : last_};
}

size_t Fences::slot(const BattleId& id, const command::Command& command) {
  const auto host_of = []<class Command>(const Command& each) -> std::string_view {
    if constexpr (std::is_same_v<Command, command::SeatHost>) {
      return each.host.id;
    } else if constexpr (requires { each.host; }) {
      return each.host;
    } else {
      return {};
    }
  };
  const bool has_own = std::holds_alternative<command::BlankHost>(command) ||
                       std::holds_alternative<command::MuteHost>(command);
  return mix64(id.nonce, hash64(std::visit(host_of, command), has_own ? command.index() : 0)) % kSlots;
}

bool can_undo(const command::Command& command) {
  if (const auto* end = std::get_if<command::End>(&command)) return end->next.has_value();
  return !std::holds_alternative<command::Create>(command) &&
         !std::holds_alternative<command::Read>(command) &&
         !std::holds_alternative<command::Close>(command) &&
         !std::holds_alternative<command::TakeDown>(command);
}

}  // namespace duelcast::stage
