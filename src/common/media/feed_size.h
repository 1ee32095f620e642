// What hosts are asked to send while mixers are short, and a chunk that keeps to it.
#pragma once

#include "common/media/h264/picture.h"
#include "common/media/sound/samples.h"
#include "contracts/protocol/messages.h"

namespace duelcast {

// For a battle that is mixed in no higher rung than this.
protocol::FeedSize feed_size_for(const Media& media, size_t rung = kRungs - 1);

// An H.264 chunk of the pictures, scaled down if they are larger than the size.
Bytes chunk_within(Media media, protocol::FeedSize size, h264::Clip pictures,
                   const sound::Samples& sound = {});

}  // namespace duelcast
