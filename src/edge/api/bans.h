// Takes a battle's bans to those that follow it. Whichever call comes last, a ban or the naming of a next
// battle, sees the other in its answer and does this before it answers. See journal/bans.md.
#pragma once

#include "common/battles/stage_client.h"

namespace duelcast::api {

// Bans these people in each battle that follows `battle` and has not ended, even one that is only named so
// far. The reply says whether there was any.
void ban_in_following(StageClient& stage, const Battle& battle, std::vector<uint64_t> people,
                      Reply<bool> reply);

}  // namespace duelcast::api
