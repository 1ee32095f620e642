#pragma once

#include <span>
#include <string>

#include "common/media/h264/picture.h"

namespace duelcast::bench {

// A screening's frames at 720x1280, from the start of each of these video files. Without files, six hand-held
// cameras are made up afresh: a photograph that sways and turns, a second that moves before it, and sensor
// noise.
std::vector<h264::Clip> film_cameras(std::span<const std::string> files);

}  // namespace duelcast::bench
