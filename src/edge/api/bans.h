// Takes a battle's bans to those that follow it, the furthest first. See journal/bans.md.
#pragma once

#include "common/battles/stage_client.h"

namespace duelcast::api {

// As StageClient::run, but it first reserves a next battle's ID, and passes on the bans that the shard asks
// for. See stage::legacy_of.
void run_passing_bans(StageClient& stage, const BattleId& battle, command::Command command,
                      const std::optional<command::Tag>& seen,
                      std::function<void(const StageClient::Ruling&)> reply);

// Bans these people in each battle that follows `battle` and has not ended, even one that is only named so
// far. The reply says whether there was any.
void ban_in_following(StageClient& stage, const Battle& battle, std::vector<uint64_t> people,
                      Reply<bool> reply);

}  // namespace duelcast::api
