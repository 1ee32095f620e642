// Real video: the hosts' H.264 chunks are decoded, composed under the vote bar, and encoded as CMAF
// fragments.
#pragma once

#include "common/media/codec.h"

namespace duelcast::h264 {

const Codec& codec();

}  // namespace duelcast::h264
