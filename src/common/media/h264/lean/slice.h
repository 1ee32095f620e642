// What surrounds a slice's data. It suits the parameter sets that x264 writes for us.
#pragma once

#include <string>

#include "common/media/h264/lean/core.h"

namespace duelcast::h264::lean {

// The job's first `bytes` as a NAL unit behind its length. `number` counts the frames since the keyframe.
std::string slice_unit(const Job& job, size_t number, size_t bytes);

}  // namespace duelcast::h264::lean
