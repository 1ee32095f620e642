#include "edge/pacer.h"

namespace duelcast {
namespace {

constexpr double kCap = 1.1;
constexpr double kWindowS = 10;
// The network may squeeze a window by this much.
constexpr double kJitterS = 0.2;
constexpr double kSegmentShare = 0.95;
constexpr double kCatchUp = 1.05;
// In seconds of the bitrate. With the jitter, it must fit the 0.275 s that a short window is allowed.
constexpr double kMessageBurstS = 0.07;
// What is left of a short window's 0.25 s for a late segment, when a whole burst of messages comes with it.
constexpr double kLateS = 0.12;

}  // namespace

void Pacer::set_rendition(const Media& media, size_t rung) {
  bits_per_s_ = media.rung_bits_per_s[rung];
  segment_ms_ = media.segment_ms;
}

void Pacer::resume(Time last_segment) {
  last_segment_ = std::max(last_segment_, last_segment);
  paid_until_ = std::max(paid_until_, last_segment + depth());
}

void Pacer::delivered_late(Time when) { resume(when - from_seconds(kLateS)); }

// A window holds the bucket's depth, which is a segment and a burst, and what it drains meanwhile.
double Pacer::rate() const {
  return (kCap * kWindowS - kSegmentShare * segment_ms_ / 1000 - kMessageBurstS) / (kWindowS + kJitterS);
}

double Pacer::message_rate() const { return 0.9 * (rate() - kSegmentShare); }

Duration Pacer::depth() const {
  return from_seconds((kSegmentShare * segment_ms_ / 1000 + kMessageBurstS) / rate());
}

Duration Pacer::cost(size_t bytes, double rate) const {
  return bits_per_s_ == 0 ? 0us : from_seconds(8 * static_cast<double>(bytes) / (rate * bits_per_s_));
}

Time Pacer::segment_time(size_t bytes) const {
  return std::max(paid_until_ + cost(bytes, rate()) - depth(),
                  last_segment_ + from_seconds(segment_ms_ / (1000 * kCatchUp)));
}

Time Pacer::message_time(size_t bytes) const {
  return std::max(
      paid_until_ + cost(bytes, rate()) - depth(),
      messages_paid_until_ + cost(bytes, message_rate()) - from_seconds(kMessageBurstS / message_rate()));
}

size_t Pacer::message_burst() const {
  return bits_per_s_ == 0 ? SIZE_MAX : static_cast<size_t>(kMessageBurstS * bits_per_s_ / 8);
}

void Pacer::sent_segment(Time now, size_t bytes) {
  paid_until_ = std::max(paid_until_, now) + cost(bytes, rate());
  last_segment_ = now;
}

void Pacer::sent_message(Time now, size_t bytes) {
  paid_until_ = std::max(paid_until_, now) + cost(bytes, rate());
  messages_paid_until_ = std::max(messages_paid_until_, now) + cost(bytes, message_rate());
}

}  // namespace duelcast
