// Format 8 had no roster, but estimates of how many voters were present. A battle that runs across the
// upgrade takes those for voters whose edge was lost at the stop, so that its close awaits them.
#pragma once

#include "stage/state/roster.h"

namespace duelcast::stage::earlier_voters {

// `counted` is the battle's age when that number was last kept up, or 0 for its newest cut.
void note_on_sockets(Roster& roster, uint32_t voters, roster::Stamp counted);
// This number has the HLS players too.
void note_all(Roster& roster, uint32_t voters);
// Makes up a name for each of them, once. `stop` is the age of the last cut before the upgrade.
void enroll(Roster& roster, roster::Stamp stop);

}  // namespace duelcast::stage::earlier_voters
