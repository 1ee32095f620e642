// The encoder of codec versions 1 to 4, whose battles keep their bytes.
#pragma once

#include "common/media/h264/encoder.h"

namespace duelcast::h264 {

// Each of its runs begins with a keyframe.
std::unique_ptr<Encoder> open_encoder_of_version4(const Encoding& encoding);

}  // namespace duelcast::h264
