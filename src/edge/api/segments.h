#pragma once

#include "edge/api/call.h"

namespace duelcast::api {

// Both throw Refusal(unsupported) for a battle of another codec.
void require_h264(const Battle& battle);
Bytes init_segment(const Battle& battle, Size size);
Bytes sound_init_segment(const Battle& battle);

}  // namespace duelcast::api
