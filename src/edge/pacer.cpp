#include "edge/pacer.h"

#include <algorithm>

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
constexpr uint32_t kLowestBitsPerS = 10'000;
// Of the lowest bitrate, for the messages before a connection's first segment.
constexpr double kOpeningShare = 0.25;
// That share of it holds an answer in a frame of its own, with room to spare.
constexpr uint32_t kBitsPerVote = 320;

Duration cost(size_t bytes, double bits_per_s) {
  return from_seconds(8 * static_cast<double>(bytes) / bits_per_s);
}

}  // namespace

Pacer::Pacer(Time opened, uint32_t votes_per_s)
    : least_bits_per_s_(std::max(kLowestBitsPerS, votes_per_s * kBitsPerVote)),
      messages_paid_until_(opened + message_depth()),
      opened_(opened) {}

void Pacer::set_rendition(const Media& media, size_t rung) {
  bits_per_s_ = media.rung_bits_per_s[rung];
  least_bits_per_s_ = std::min(least_bits_per_s_, bits_per_s_);
  segment_ms_ = media.segment_ms;
}

void Pacer::resume(Time last_segment) {
  last_segment_ = std::max(last_segment_, last_segment);
  if (started_) paid_until_ = std::max(paid_until_, last_segment + depth());
}

void Pacer::delivered_late(Time when) { resume(when - from_seconds(kLateS)); }

// A window holds the bucket's depth, which is a segment and a burst, and what it drains meanwhile.
double Pacer::rate() const {
  return (kCap * kWindowS - kSegmentShare * segment_ms_ / 1000 - kMessageBurstS) / (kWindowS + kJitterS);
}

double Pacer::spare_rate() const { return 0.9 * (rate() - kSegmentShare); }

double Pacer::message_rate() const { return started_ ? spare_rate() : kOpeningShare; }

Duration Pacer::depth() const {
  return from_seconds((kSegmentShare * segment_ms_ / 1000 + kMessageBurstS) / rate());
}

Duration Pacer::message_depth() const { return from_seconds(kMessageBurstS / message_rate()); }

// At worst the last segment filled the bucket, and a burst and a steady flow of messages followed, on that
// connection or on others that brought no segment. Even a viewer with no segment yet may have had the burst.
Time Pacer::owed_until() const {
  if (started_) return paid_until_;
  const double flow = std::max(spare_rate(), message_rate() * least_bits_per_s_ / bits_per_s_);
  const double flowed_s = flow * std::max(to_seconds(opened_ - last_segment_), 0.0);
  const Time inherited = std::max(last_segment_ + depth() + from_seconds(flowed_s / rate()), opened_) +
                         from_seconds(kMessageBurstS / rate());
  return std::max(paid_until_, inherited + cost(opening_bytes_, rate() * bits_per_s_));
}

Time Pacer::segment_time(size_t bytes) const {
  return std::max(owed_until() + cost(bytes, rate() * bits_per_s_) - depth(),
                  last_segment_ + from_seconds(segment_ms_ / (1000 * kCatchUp)));
}

Time Pacer::message_time(size_t bytes) const {
  return std::max(paid_until_ + cost(bytes, rate() * least_bits_per_s_) - depth(),
                  messages_paid_until_ + cost(bytes, message_rate() * least_bits_per_s_) - message_depth());
}

size_t Pacer::message_burst() const { return static_cast<size_t>(kMessageBurstS * least_bits_per_s_ / 8); }

void Pacer::sent_segment(Time now, size_t bytes) {
  paid_until_ = std::max(owed_until(), now) + cost(bytes, rate() * bits_per_s_);
  last_segment_ = now;
  least_bits_per_s_ = bits_per_s_;
  started_ = true;
}

void Pacer::sent_message(Time now, size_t bytes) {
  paid_until_ = std::max(paid_until_, now) + cost(bytes, rate() * least_bits_per_s_);
  messages_paid_until_ =
      std::max(messages_paid_until_, now) + cost(bytes, message_rate() * least_bits_per_s_);
  if (!started_) opening_bytes_ += bytes;
}

}  // namespace duelcast
