// Converts what earlier releases stored on a tally node. See contracts/frozen/thaw.h.
#pragma once

#include "contracts/frozen/thaw.h"
#include "tally/lane_formats.h"

namespace duelcast::frozen {

tally::EntryHead thaw(const format1::LaneHead& old);
tally::EntryHead thaw(const format2::LaneHead& old);
tally::EntryHead thaw(const format3::LaneHead& old);
tally::EntryHead thaw(const format4::LaneHead& old);
// The votes of an entry of formats 1 to 4, as a batch.
Bytes thaw_votes(std::string_view old);
tally::SavedLane thaw(const format1::SavedLane& old);
tally::SavedLane thaw(const format3::SavedLane& old);
tally::SavedLane thaw(const format4::SavedLane& old);

}  // namespace duelcast::frozen
