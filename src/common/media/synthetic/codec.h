// The codec that stands in for video at scale: checksummed frames, and a configurable cost of mixing.
#pragma once

#include "common/media/codec.h"

namespace duelcast::synthetic {

const Codec& codec();

}  // namespace duelcast::synthetic
