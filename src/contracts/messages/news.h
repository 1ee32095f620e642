// What a relay and the nodes below it say about the battles that they watch. The stage's own words go down
// the tree as they are, and counts of viewers are summed on their way up.
#pragma once

#include "contracts/messages/stage.h"

namespace duelcast::news {

// Asks for the battle as its shard's log has it, after this message.
struct Confirm {
  BattleId battle;
  uint64_t request = 0;
};
struct Confirmed {
  BattleId id;
  stage::Answer answer;
};
// The relay cannot reach the battle's stage, and has ended the watch.
struct Unserved {
  BattleId id;
};

using Requests = stage::Batch<510 | kNotice, stage::Watch, stage::Count, stage::Unwatch, Confirm,
                              stage::Spent, stage::Used, roster::Report>;
using Replies =
    stage::Batch<511 | kReply, stage::Watched, stage::Counted, Confirmed, Unserved, stage::Overdrawn>;

}  // namespace duelcast::news
