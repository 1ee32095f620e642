#pragma once

#include "stage/state/roster.h"

namespace duelcast::stage {

// A roster's count at a timed close. Voters who were last heard within roster::kRecent of `zero` are recent.
VoterCount take_census(const Roster& roster, roster::Stamp zero);

}  // namespace duelcast::stage
