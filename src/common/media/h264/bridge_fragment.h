#pragma once

#include "common/media/h264/encoder.h"

namespace duelcast::h264 {

// A bridge's video, with as much text as fits in `room`. If nothing fits, it is the smallest that there is.
std::string bridge_fragment(const Cut& cut, Size size, Encoding encoding, size_t room);

}  // namespace duelcast::h264
