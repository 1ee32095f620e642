// The RTCP that a forwarder needs: reports (RFC 3550), wishes for resends and keyframes (RFC 4585), and the
// times at which packets arrived (draft-holmer-rmcat-transport-wide-cc-extensions-01).
#pragma once

#include <optional>
#include <span>
#include <string>
#include <variant>
#include <vector>

#include "base/time.h"

namespace duelcast::webrtc::rtcp {

// A moment by the sender's wall clock and in the timestamps of one of her sources.
struct SenderReport {
  uint32_t source = 0;
  // In 2^-32 s.
  uint64_t ntp = 0;
  uint32_t timestamp = 0;
};
struct Lost {
  uint32_t source = 0;
  std::vector<uint16_t> sequences;
};
struct KeyframeWanted {
  uint32_t source = 0;
};
// RFC 6051.
struct ReportWanted {
  uint32_t source = 0;
};
struct Arrivals {
  // See Rtp::count.
  uint16_t first = 0;
  // By the receiver's own clock. Empty for a packet that has not come.
  std::vector<std::optional<Duration>> times;
};
using Message = std::variant<SenderReport, Lost, KeyframeWanted, Arrivals>;

// It skips what it does not know.
std::vector<Message> read(std::string_view packet);

struct Reception {
  uint32_t source = 0;
  // Since the last report, in 256ths.
  uint8_t loss = 0;
  uint32_t lost = 0;
  uint32_t highest = 0;
  // Her last SenderReport, and how long ago it came. They give her the round trip.
  uint64_t last_ntp = 0;
  Duration since_last{};
};

// Each gives one part of a packet.
std::string write(std::span<const Reception> receptions);
std::string write(const Lost& lost);
std::string write(const KeyframeWanted& wish);
std::string write(const ReportWanted& wish);
// The times must lie within 8 s of each other, and one at least must be there.
std::string write(const Arrivals& arrivals, uint32_t source, uint8_t serial);

}  // namespace duelcast::webrtc::rtcp
