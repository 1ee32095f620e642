// RTP packets (RFC 3550), and what a forwarder must know of their payloads.
#pragma once

#include <optional>

#include "ingest/call/packet.h"

namespace duelcast::webrtc {

using call::kTicksPerS;

struct Rtp {
  uint8_t type = 0;
  bool marker = false;
  uint16_t sequence = 0;
  uint32_t timestamp = 0;
  uint32_t source = 0;
  // Its number among all the packets of its connection, for feedback on congestion.
  std::optional<uint16_t> count{};
  // Without padding.
  std::string_view payload{};
  // Only as read, and only in the short form of RFC 8285.
  std::string_view extensions{};

  // Empty if it has none with that ID.
  std::string_view extension(uint8_t id) const;
};

// RTP and RTCP share a port (RFC 5761).
bool is_rtcp(std::string_view packet);

// `count_extension` is as in TrackFormat.
std::optional<Rtp> read_rtp(std::string_view packet, uint8_t count_extension);
std::string write_rtp(const Rtp& rtp, uint8_t count_extension);

// Whether a decoder can begin with this packet of a picture.
bool starts_keyframe(call::Codec codec, std::string_view payload);

}  // namespace duelcast::webrtc
