#pragma once

#include "base/bytes.h"
#include "contracts/model/media.h"

namespace duelcast::h264 {

// A JPEG of the chunk's last picture, at the size that its host sent. `earlier` is as in Tile. Throws Refusal
// if it is damaged.
Bytes still_of(const Media& media, const Bytes& chunk, std::vector<Bytes> earlier = {});

}  // namespace duelcast::h264
