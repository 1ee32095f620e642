#pragma once

#include "common/media/sound/samples.h"

namespace duelcast::sound {

// The span of chunk `index` of a quiet tune, in which each host plucks its own note in turn. It is the same
// on every machine.
Samples test_sound(const Media& media, HostNumber host, Index index);

}  // namespace duelcast::sound
