#pragma once

#include "contracts/messages/stage.h"

namespace duelcast::stage {

// Keeps a command whose caller has given up from undoing a later one, however long an edge or a link has held
// it. The edge gets a fence from the leader, then sees that its caller still waits, and then sends both. All
// that the caller asks after giving up begins with a higher fence, and no lower one passes after that.
// The numbers are microseconds of the leader's term, so an edge whose only sign of the caller is older than
// the fence can date the fence back.
class Fences {
 public:
  Fences(uint64_t term, Time start) : term_(term), start_(start) {}

  // Whether the command may be proposed now. If not, it needs a new fence.
  bool pass(const Ask& ask, Time now);
  Fence issue(const Fence& before, Time now);
  // Changes when another command passes that this one could undo.
  uint64_t latest(const BattleId& id, const command::Command& command) const {
    return slots_[slot(id, command)].latest;
  }

 private:
  static constexpr uint64_t kBegun = 1;
  // Of the first numbers of the commands that have passed. An earlier leader may have run any until kBegun.
  struct Slot {
    uint64_t highest = kBegun;
    uint64_t latest = kBegun;
  };

  // A host's seat, its blanking and its muting have one each, and so has the rest of a battle. Those that
  // share one by chance compete as if they were one.
  static constexpr size_t kSlots = 1024;
  static size_t slot(const BattleId& id, const command::Command& command);

  uint64_t term_;
  Time start_;
  uint64_t last_ = kBegun;
  std::array<Slot, kSlots> slots_{};
};

// Whether another command can have the opposite effect.
bool can_undo(const command::Command& command);

}  // namespace duelcast::stage
