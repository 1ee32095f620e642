// The NAL units of a sender's H.264, in either of its two framings. Damage gives fewer or shorter ones.
#pragma once

#include "common/media/h264/ffmpeg.h"
#include "common/media/h264/units.h"

namespace duelcast::ingest {

inline std::string_view bytes_of(const AVPacket& packet) {
  return {reinterpret_cast<const char*>(packet.data), static_cast<size_t>(packet.size)};
}

// Of the length before each NAL unit, or 0 in Annex B.
size_t prefix_bytes_of(const AVCodecParameters& video);
// Takes the first off `rest`. It may be empty.
std::string_view take_unit(std::string_view& rest, size_t prefix_bytes);
// The parameter sets that the container gives.
h264::Units units_in_header(const AVCodecParameters& video);

}  // namespace duelcast::ingest
