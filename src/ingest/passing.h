// When a host's own H.264 is passed on as a stream, and why else it is transcoded.
#pragma once

#include <array>
#include <cstdint>
#include <string_view>

#include "base/time.h"

namespace duelcast::ingest {

// An encoder may send a frame so long after its capture. No stream shows that time.
inline constexpr Duration kEncodingTime = 1s;

// Lets an output pass her stream on, from a keyframe that she sends after this has come.
struct Permit {
  // 0 for none. Under another number, no chunk follows those that were made so far.
  uint32_t number = 0;
  // From one keyframe to the next. At 0, the output goes back to transcoding without a break.
  uint16_t longest_group_ms = 0;

  bool operator==(const Permit&) const = default;
};

enum class Hindrance : uint8_t {
  none,
  // Of the battle.
  no_permit,
  old_battle,
  blanked,
  many_mixers,
  undecodable,
  // Of the stream.
  keyframe,
  codec,
  format,
  slices,
  picture,
  frame_order,
  frame_rate,
  bitrate,
  long_groups,
  loss,
  stall,
};

struct HindranceWords {
  // As a metric's label.
  std::string_view name;
  std::string_view cause;
};
// By Hindrance.
inline constexpr auto kHindrances = std::to_array<HindranceWords>({
    {"none", ""},
    {"no_permit", "the battle's stage has yet to take her stream"},
    {"old_battle", "the battle is from before the upgrade was finalized"},
    {"blanked", "she is blanked"},
    {"many_mixers", "over three mixers would each decode her stream"},
    {"undecodable", "a mixer could not decode her stream"},
    {"keyframe", "her next keyframe has yet to come"},
    {"codec", "her codec is not H.264"},
    {"format", "her H.264 is not progressive 8-bit 4:2:0 of up to 720p"},
    {"slices", "her frames have over 16 slices: with x264's zerolatency, set 16 threads at most"},
    {"picture", "her picture must be turned or reshaped, or is HDR, or is small and states no colours"},
    {"frame_order", "her timestamps do not give the frames' order, or she has over 7 B-frames in a row"},
    {"frame_rate", "she sends over 30 frames/s, or over twice the battle's"},
    {"bitrate", "she sends over 2.5 times the top rung's bitrate"},
    {"long_groups", "her keyframes are too far apart: set one every 2 s"},
    {"loss", "packets of hers were lost"},
    {"stall", "her frames came late"},
});
static_assert(kHindrances.size() == static_cast<size_t>(Hindrance::stall) + 1);

}  // namespace duelcast::ingest
