#include "ingest/webrtc/rtp.h"

#include "ingest/webrtc/octets.h"

namespace duelcast::webrtc {
namespace {

constexpr size_t kRtpHead = 12;
constexpr uint32_t kVersion2 = 0x80;
constexpr uint32_t kHasPadding = 0x20;
constexpr uint32_t kHasExtensions = 0x10;
// RFC 8285's form with one byte for an extension's ID and length.
constexpr uint32_t kShortExtensions = 0xbede;

// RFC 7741: a descriptor, whose flags say how long it is, and then the frame's own first bit.
bool starts_vp8_keyframe(std::string_view payload) {
  const uint32_t first = number_at(payload, 0, 1);
  const bool is_extended = (first & 0x80U) != 0;
  const uint32_t flags = is_extended ? number_at(payload, 1, 1) : 0;
  size_t at = is_extended ? 2 : 1;
  if ((flags & 0x80U) != 0) at += (number_at(payload, at, 1) & 0x80U) != 0 ? 2 : 1;
  if ((flags & 0x40U) != 0) ++at;
  if ((flags & 0x30U) != 0) ++at;
  const bool starts_frame = (first & 0x17U) == 0x10;
  return starts_frame && at < payload.size() && (number_at(payload, at, 1) & 1U) == 0;
}

// RFC 6184: a keyframe begins with its sequence parameters, alone or among several units in one packet.
bool starts_h264_keyframe(std::string_view payload) {
  constexpr uint32_t kParameters = 7;
  constexpr uint32_t kSeveral = 24;
  const auto unit_at = [&](size_t at) { return number_at(payload, at, 1) & 31U; };
  if (unit_at(0) != kSeveral) return unit_at(0) == kParameters;
  for (size_t at = 1; at < payload.size(); at += 2 + number_at(payload, at, 2)) {
    if (unit_at(at + 2) == kParameters) return true;
  }
  return false;
}

}  // namespace

std::string_view Rtp::extension(uint8_t id) const {
  for (size_t at = 0; id != 0 && at < extensions.size();) {
    const uint32_t head = number_at(extensions, at++, 1);
    if (head == 0) continue;
    const size_t size = (head & 15U) + 1;
    if (head >> 4U == id) return part_of(extensions, at, size);
    at += size;
  }
  return {};
}

bool is_rtcp(std::string_view packet) { return (number_at(packet, 1, 1) & 0xe0U) == 0xc0; }

std::optional<Rtp> read_rtp(std::string_view packet, uint8_t count_extension) {
  const uint32_t flags = number_at(packet, 0, 1);
  Rtp rtp{.type = static_cast<uint8_t>(number_at(packet, 1, 1) & 127U),
          .marker = number_at(packet, 1, 1) > 127,
          .sequence = static_cast<uint16_t>(number_at(packet, 2, 2)),
          .timestamp = number_at(packet, 4, 4),
          .source = number_at(packet, 8, 4)};
  size_t head = kRtpHead + 4 * (flags & 15U);
  if ((flags & kHasExtensions) != 0) {
    const size_t size = 4 * number_at(packet, head + 2, 2);
    if (number_at(packet, head, 2) == kShortExtensions) rtp.extensions = part_of(packet, head + 4, size);
    if (const std::string_view count = rtp.extension(count_extension); !count.empty())
      rtp.count = number_at(count, 0, 2);
    head += 4 + size;
  }
  const size_t padding = (flags & kHasPadding) != 0 ? number_at(packet, packet.size() - 1, 1) : 0;
  if ((flags & 0xc0U) != kVersion2 || head + padding > packet.size()) return std::nullopt;
  rtp.payload = packet.substr(head, packet.size() - head - padding);
  return rtp;
}

std::string write_rtp(const Rtp& rtp, uint8_t count_extension) {
  std::string packet;
  append(packet, kVersion2 | (rtp.count ? kHasExtensions : 0) | (rtp.payload.empty() ? kHasPadding : 0), 1);
  append(packet, (rtp.marker ? 128U : 0U) | rtp.type, 1);
  append(packet, rtp.sequence, 2);
  append(packet, rtp.timestamp, 4);
  append(packet, rtp.source, 4);
  if (rtp.count) {
    append(packet, kShortExtensions << 16U | 1U, 4);
    append(packet, count_extension << 4U | 1U, 1);
    append(packet, *rtp.count << 8U, 3);
  }
  return packet.append(rtp.payload.empty() ? "\1" : rtp.payload);
}

bool starts_keyframe(call::Codec codec, std::string_view payload) {
  return codec == call::Codec::vp8 ? starts_vp8_keyframe(payload) : starts_h264_keyframe(payload);
}

}  // namespace duelcast::webrtc
