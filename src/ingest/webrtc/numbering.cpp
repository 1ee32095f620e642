#include "ingest/webrtc/numbering.h"

#include <algorithm>

namespace duelcast::webrtc {
namespace {

// A timestamp has leapt if it falls further than B-frames do, or lies so far beyond the time that has passed.
constexpr Duration kLongestFall = 300ms;
constexpr Duration kLongestLead = 500ms;
constexpr Duration kUsualFrame = 33ms;
// SRTP lets no packet be later, by sequence numbers. None is of use after the second.
constexpr int kLatest = 1024;
constexpr Duration kOldest = 2s;
// A former source gets the track back only when the present one has been silent for so long.
constexpr Duration kSourceSilence = 500ms;
constexpr Duration kFlowing = 200ms;
// Less is the jitter of her reports.
constexpr Duration kLeastRest = 100ms;

}  // namespace

Numbering::Fate Numbering::take(call::Packet& packet, std::optional<uint32_t> source, Time sent_after,
                                Time now) {
  if (!source_) {
    if (!source) return Fate::dropped;
    source_ = source;
    sequence_ = packet.sequence - 1;
    timestamp_ = packet.timestamp;
  }
  const bool is_new = source && source != source_;
  // Padding under another source only probes the path.
  if (is_new && (packet.payload.empty() || !may_change_to(*source, now))) return Fate::dropped;
  const auto step = static_cast<int16_t>(packet.sequence + sequence_shift_ - sequence_);
  const bool breaks = is_new || step > kLongestStep || step < -kLatest;
  if (breaks && !source) return Fate::dropped;
  if (breaks) sequence_shift_ = sequence_ + 2 - packet.sequence;
  const bool is_newest = breaks || step > 0;

  const Duration span = span_between(kind_, timestamp_, packet.timestamp + timestamp_shift_);
  // It is from before a shift.
  if (!is_newest && (span > kLongestFall || span < -kOldest)) return Fate::dropped;
  if (is_newest && (is_new || span < -kLongestFall || lag_.due() + span > now + kLongestLead))
    go_on_from(packet.timestamp, sent_after, now);
  packet.sequence += sequence_shift_;
  packet.timestamp += timestamp_shift_;
  if (!is_newest) return Fate::kept;
  sequence_ = packet.sequence;
  timestamp_ = packet.timestamp;
  lag_.take(kind_, timestamp_, now);
  return breaks ? Fate::after_break : Fate::kept;
}

// Of two sources that both go on, the newer keeps the track. SRTP bounds their number.
bool Numbering::may_change_to(uint32_t source, Time now) {
  if (std::ranges::count(former_sources_, source) > 0 && now < lag_.arrived() + kSourceSilence) return false;
  std::erase(former_sources_, source);
  former_sources_.push_back(*std::exchange(source_, source));
  return true;
}

// A pause before it may have been a stall, unless her other tracks came through meanwhile.
void Numbering::go_on_from(uint32_t timestamp, Time sent_after, Time now) {
  const Duration step = std::max(std::clamp<Duration>(now - lag_.arrived(), 1ms, kUsualFrame),
                                 std::max(sent_after, lag_.due()) - lag_.due());
  timestamp_shift_ = timestamp_ + ticks_in(kind_, step) - timestamp;
}

bool Numbering::wants_report(Time now) const {
  return lag_.lag() > kLeastRest && now < lag_.arrived() + kFlowing;
}

// A stall delays her reports, but does not change what they say.
void Numbering::take(rtcp::SenderReport& report, Duration least_lag, Time now) {
  report.timestamp += timestamp_shift_;
  if (now > lag_.arrived() + kFlowing) return;
  if (const auto last = std::exchange(report_, report)) {
    const Duration passed =
        from_seconds(static_cast<double>(static_cast<int64_t>(report.ntp - last->ntp)) / 0x1p32);
    rested_ = std::max(0us, rested_ + passed - span_between(kind_, last->timestamp, report.timestamp));
  }
  if (rested_ < kLeastRest) return;
  const uint32_t ticks =
      ticks_in(kind_, std::clamp(lag_.lag() - std::min(least_lag, lag_.lag()), 0us, rested_));
  rested_ = {};
  timestamp_shift_ += ticks;
  report_->timestamp = report.timestamp += ticks;
}

}  // namespace duelcast::webrtc
