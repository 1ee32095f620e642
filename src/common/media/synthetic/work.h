#pragma once

#include "base/time.h"

namespace duelcast::synthetic {

// Computes for about this much CPU time, and yields nothing. The amount of work is fixed by a calibration on
// the first call, so a busy machine takes longer over it, as it would over real mixing.
void spend_cpu(Duration cpu);

}  // namespace duelcast::synthetic
