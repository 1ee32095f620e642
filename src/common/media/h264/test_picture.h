#pragma once

#include "common/media/h264/picture.h"
#include "contracts/model/ids.h"

namespace duelcast::h264 {

// A moving picture in the colour of seat `host % 6`, with the host's tile ID and the frame number. It is the
// same on every machine.
Picture test_picture(int width, int height, HostNumber host, uint64_t frame);

}  // namespace duelcast::h264
