#pragma once

#include "common/media/codec.h"
#include "common/media/h264/encoder.h"

namespace duelcast::h264 {

Encoding encoding_of(const Media& media, Size size);

class VideoBackstage;
std::shared_ptr<Scene> open_scene(std::shared_ptr<VideoBackstage> backstage, CutPtr cut);

}  // namespace duelcast::h264
