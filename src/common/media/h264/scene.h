#pragma once

#include "common/media/codec.h"
#include "common/media/h264/encoder.h"

namespace duelcast::h264 {

Encoding encoding_of(const Media& media, Size size);

std::shared_ptr<Scene> open_scene(CutPtr cut);

}  // namespace duelcast::h264
