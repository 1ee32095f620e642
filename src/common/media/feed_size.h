// What hosts are asked to send, and a chunk that keeps to it.
#pragma once

#include "common/media/h264/picture.h"
#include "common/media/sound/samples.h"
#include "contracts/protocol/messages.h"

namespace duelcast {

// By seat, the lowest rung whose pictures are as large as that seat's tile in any of these layouts.
std::array<uint8_t, kSeats> feed_rungs_for(std::span<const Layout> layouts, const CutHeader& header);

// For a host who is shown no larger than a picture of this rung.
protocol::FeedSize feed_size_for(const Media& media, size_t rung = kRungs - 1);

// An H.264 chunk of the pictures, scaled down if they are larger than the size.
Bytes chunk_within(const Media& media, protocol::FeedSize size, h264::Clip pictures,
                   const sound::Samples& sound = {});

}  // namespace duelcast
