// Joins the CMAF tracks of video and sound into one MP4 stream. Only boxes are rewritten, so the frames stay
// as the mixer made them, and every edge gets the same bytes. Both throw Refusal for boxes that are not
// whole.
#pragma once

#include <span>
#include <string>

namespace duelcast::api {

// The video is track 1, and the sound track 2.
std::string join_inits(std::string_view video, std::string_view sound);

// One fragment, with one run of frames for each track. A track's fragments must follow without a gap.
std::string join_fragments(uint32_t sequence, std::span<const std::string_view> video,
                           std::span<const std::string_view> sound);

}  // namespace duelcast::api
