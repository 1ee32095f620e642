// Turns the stored data of earlier releases into today's types. Fields are matched by name, so one that is
// added to a live struct has its default in old data, unless thaw.cpp gives it another value.
#pragma once

#include "frozen/format2.h"
#include "stage/reel.h"
#include "stage/shard_state.h"
#include "tally/lane_formats.h"

namespace duelcast::frozen {

Battle thaw(const format1::Battle& old);
BattleId thaw(const format1::BattleId& old);

// Format 1 has two steps that no leader proposes any more.
using ThawedStep = std::variant<stage::Step, stage::step::AddChunk, stage::step::FinalizeSealed>;
ThawedStep thaw(const format1::Step& old);
stage::Step thaw(const format2::Step& old);
stage::ShardBooks thaw(const format1::ShardBooks& old);
// `next_chunk` gives the digest of each chunk that the snapshot holds, in order.
stage::BattleState thaw(const format1::BattleState& old, const std::function<stage::Digest()>& next_chunk);
stage::BattleState thaw(const format2::BattleState& old);
stage::Reel thaw(const format2::Reel& old);

tally::EntryHead thaw(const format1::LaneHead& old);
tally::EntryHead thaw(const format2::LaneHead& old);
// The votes of an entry of format 1 or 2, as a batch.
Bytes thaw_votes(std::string_view old);
tally::SavedLane thaw(const format1::SavedLane& old);

}  // namespace duelcast::frozen
