#pragma once

#include <vector>

#include "ingest/call/capture_clock.h"
#include "ingest/webrtc/rtcp.h"

namespace duelcast::webrtc {

// The one place that reads a sender's source, sequence numbers and timestamps, for one of her tracks. It
// shifts them so that they go on without a leap, whatever hers do. No shift dates a packet later than it can
// have been sent, since a moderator's bar relies on those dates.
class Numbering {
 public:
  // A longer step in her sequence is a break.
  static constexpr int kLongestStep = 250;

  enum class Fate : uint8_t {
    dropped,
    kept,
    // It follows a hole of one number, which stands for all that was lost and which no resend can fill.
    after_break,
  };

  explicit Numbering(call::Kind kind) : kind_(kind) {}

  // Rewrites the packet's numbers. `source` is empty for a resend. `sent_after` is when the newest packet of
  // her other tracks was due.
  Fate take(call::Packet& packet, std::optional<uint32_t> source, Time sent_after, Time now);
  // Rewrites the report's timestamp. If her reports show that her timestamps have rested, the later ones make
  // up for that, but leave the track `least_lag`.
  void take(rtcp::SenderReport& report, Duration least_lag, Time now);

  const std::optional<uint32_t>& source() const { return source_; }
  uint16_t her_sequence(int64_t own) const { return static_cast<uint16_t>(own - sequence_shift_); }
  const call::Lag& lag() const { return lag_; }
  // Only a report can tell whether the track is held up or has rested.
  bool wants_report(Time now) const;

 private:
  bool may_change_to(uint32_t source, Time now);
  void go_on_from(uint32_t timestamp, Time sent_after, Time now);

  call::Kind kind_;
  std::optional<uint32_t> source_;
  std::vector<uint32_t> former_sources_;
  // From her numbers to these, which are of the newest packet.
  uint16_t sequence_shift_ = 0;
  uint32_t timestamp_shift_ = 0;
  uint16_t sequence_ = 0;
  uint32_t timestamp_ = 0;
  call::Lag lag_;
  // The last that came while packets did, and how far the timestamps have fallen behind her wall clock.
  std::optional<rtcp::SenderReport> report_;
  Duration rested_{};
};

}  // namespace duelcast::webrtc
