#pragma once

#include "stage/state/shard_state.h"

namespace duelcast::stage {

// When the last command about each thing reached this member. That is never before it was made, so a new
// leader can tell which callers came later. It is not replicated.
class CommandTimes : public Observer {
 public:
  // A host's seat, its blanking and its muting have one each, and so has the rest of a battle. Those that
  // share one by chance compete as if they were one.
  static constexpr size_t kSlots = 1024;
  // Empty for a command that changes no existing battle.
  static std::optional<size_t> slot(const BattleId& id, const command::Command& command);

  CommandTimes() { times_.fill(kLongAgo); }

  Time of(size_t slot) const { return times_[slot]; }
  // Of the entry that is applied next.
  void set_arrival(Time arrival) { arrival_ = arrival; }
  // A snapshot can hold any command.
  void on_restored(Time now) { times_.fill(now); }
  void on_command(const BattleId& id, const command::Command& command) override;

 private:
  std::array<Time, kSlots> times_;
  Time arrival_;
};

}  // namespace duelcast::stage
