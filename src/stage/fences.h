#pragma once

#include "contracts/messages/stage.h"

namespace duelcast::stage {

// Keeps a command whose caller has given up from undoing a later one, however long an edge or a link has held
// it. The edge gets a fence from the leader, then sees that its caller still waits, and then sends both. All
// that the caller asks after giving up begins with a higher fence, and no lower one passes after that.
class Fences {
 public:
  explicit Fences(uint64_t term) : term_(term) {}

  // Whether the command may be proposed now. If not, it needs a new fence.
  bool pass(const Ask& ask);
  Fence issue(const Fence& before);
  // Rises when a later command passes that this one could undo.
  uint64_t highest(const BattleId& id, const command::Command& command) const {
    return highest_[slot(id, command)];
  }

 private:
  // A host's seat, its blanking and its muting have one each, and so has the rest of a battle. Those that
  // share one by chance compete as if they were one.
  static constexpr size_t kSlots = 1024;
  static size_t slot(const BattleId& id, const command::Command& command);

  uint64_t term_;
  uint64_t last_ = 0;
  std::array<uint64_t, kSlots> highest_{};
};

// Whether a later command can have the opposite effect.
bool is_reversible(const command::Command& command);

}  // namespace duelcast::stage
