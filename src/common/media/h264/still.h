#pragma once

#include "base/bytes.h"
#include "contracts/model/media.h"

namespace duelcast::h264 {

// A JPEG of the chunk's last frame, at the size that its host sent. Throws Refusal if it is damaged.
Bytes still_of(const Media& media, std::string_view chunk);

}  // namespace duelcast::h264
