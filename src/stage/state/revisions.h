#pragma once

#include <map>

#include "common/battles/rules.h"

namespace duelcast::stage {

// Keeps a command that was held up from undoing a later one. It numbers the commands that can undo others,
// and remembers the last number of each thing. A caller's tag names the number that it had seen.
//
// A log that goes back gives numbers out again. So a tag also has the stamp of the leader who gave its
// number, and a tag of a history that was given up is known for that, whatever the clocks say.
struct Revisions {
  // Beyond these the oldest are forgotten, which refuses more old tags and never fewer.
  static constexpr size_t kMostThings = 512;
  static constexpr size_t kMostLeaders = 256;

  // Calls `run`, unless the command could undo one that its caller has not seen. Then it throws Refusal.
  void guard(const Battle& battle, const command::Command& command, const std::optional<command::Tag>& seen,
             uint64_t leader, const std::function<void()>& run);

  command::Tag tag(const BattleId& id) const;
  // Whether `seen` is one of the battle's tags, and the thing has had no command since.
  bool is_current(const BattleId& id, const Thing& thing, const std::optional<command::Tag>& seen) const;
  void raise(const BattleId& id, const Thing& thing, uint64_t leader);

  std::map<Thing, uint64_t> things;
  // The revision of any other thing.
  uint64_t forgotten = 0;
  // The last tag of each leader who gave any, in their order.
  std::vector<command::Tag> last_tags;
};

}  // namespace duelcast::stage
