// Converts what earlier releases stored on a stage node. See contracts/frozen/thaw.h.
#pragma once

#include "contracts/frozen/format5.h"
#include "contracts/frozen/thaw.h"
#include "stage/state/reel.h"
#include "stage/state/shard_state.h"

namespace duelcast::frozen {

// One that is settled.
Battle thaw(const format1::Battle& old);
Battle thaw(const format4::Battle& old);
BattleId thaw(const format1::BattleId& old);

// Format 1 has two steps that no leader proposes any more.
using ThawedStep = std::variant<stage::Step, stage::step::AddChunk, stage::step::FinalizeSealed>;
ThawedStep thaw(const format1::Step& old);
stage::Step thaw(const format2::Step& old);
stage::Step thaw(const format3::Step& old);
stage::Step thaw(const format4::Step& old);
stage::ShardBooks thaw(const format1::ShardBooks& old);
stage::ShardBooks thaw(const format4::ShardBooks& old);
stage::ShardBooks thaw(const format5::ShardBooks& old);
// `next_chunk` gives the digest of each chunk that the snapshot holds, in order.
stage::BattleState thaw(const format1::BattleState& old, const std::function<stage::Digest()>& next_chunk);
stage::BattleState thaw(const format2::BattleState& old);
stage::BattleState thaw(const format3::BattleState& old);
stage::BattleState thaw(const format4::BattleState& old);
stage::Reel thaw(const format2::Reel& old);
stage::Reel thaw(const format4::Reel& old);

}  // namespace duelcast::frozen
