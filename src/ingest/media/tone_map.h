#pragma once

#include "common/media/h264/picture.h"

namespace duelcast::ingest {

enum class Transfer : uint8_t { hlg, pq };

// Rows of 16-bit red, green and blue in BT.2100, as a picture of standard range. Highlights are compressed.
void tone_map(const uint16_t* pixels, size_t stride, Transfer transfer, const h264::Picture& target);

}  // namespace duelcast::ingest
