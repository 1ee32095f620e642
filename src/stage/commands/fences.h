#pragma once

#include "contracts/messages/stage.h"
#include "stage/commands/command_times.h"

namespace duelcast::stage {

// Keeps a command whose caller has given up from undoing a later one, however long an edge or a link has held
// it. The edge gets a fence from the leader, then sees that its caller still waits, and then sends both. All
// that the caller asks after giving up begins with a higher fence, and no lower one passes after that.
// The numbers are microseconds of the leader's clock, so an edge whose only sign of the caller is older than
// the fence can date the fence back.
class Fences {
 public:
  // `earlier` has the commands of all earlier terms.
  Fences(uint64_t term, const CommandTimes& earlier, Time now);

  // Whether the command may be proposed now. If not, it needs a new fence.
  bool pass(const Ask& ask, Time now);
  Fence issue(const Fence& before, Time now);
  // Changes when another command passes that this one could undo.
  uint64_t latest(const BattleId& id, const command::Command& command) const;

 private:
  // Of the first numbers of the commands that have passed.
  struct Slot {
    uint64_t highest = 0;
    uint64_t latest = 0;
    // Of the latest.
    uint64_t connection = 0;
    uint64_t place = 0;
  };

  uint64_t term_;
  uint64_t last_;
  std::array<Slot, CommandTimes::kSlots> slots_;
};

}  // namespace duelcast::stage
