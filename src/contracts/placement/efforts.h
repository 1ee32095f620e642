// What the fleet's settings give a battle's pictures. docs/media.md has the rules.
#pragma once

#include "contracts/model/cut.h"
#include "contracts/placement/fleet.h"

namespace duelcast {

// Whether its encoders, its sizes and its hosts' pictures follow the audience.
inline bool follows_audience(const Media& media) {
  return media.codec == CodecKind::h264 && media.codec_version >= 5;
}

// For renditions without a crowd.
inline Effort usual_effort(const Media& media, const Settings& settings) {
  return follows_audience(media) && settings.lean_encoder != 0 ? Effort::lean : Effort::standard;
}

// For the automatic sizes of a battle with so many viewers.
inline uint8_t top_rung_for(uint64_t viewers, const Settings& settings) {
  return viewers < settings.viewers_for_540p ? 1 : viewers < settings.viewers_for_720p ? 2 : kRungs - 1;
}

}  // namespace duelcast
