#include "edge/sending/pacer.h"

#include <algorithm>
#include <cmath>
#include <utility>

#include "contracts/model/deadlines.h"

namespace duelcast {
namespace {

constexpr double kCap = 1.1;
constexpr double kWindowS = 10;
constexpr double kSegmentShare = 0.95;
constexpr double kCatchUp = 1.05;
// In seconds of the bitrate. With the jitter, it must fit the 0.275 s that a short window is allowed.
constexpr double kMessageBurstS = 0.07;
// Of what segments leave over, a bucket keeps this in each gear.
constexpr std::array kGearShares = {1.0, 0.8, 0.3};
// The opening share of a bitrate holds an answer in a frame of its own, with room to spare.
constexpr uint32_t kBitsPerVote = 320;

// As from_seconds, whose rounding has a branch that is mispredicted every other time. A segment needs dozens.
Duration span_of(double seconds) { return Duration(static_cast<int64_t>(std::rint(seconds * 1e6))); }

Duration cost(size_t bytes, double bits_per_s) {
  return span_of(8 * static_cast<double>(bytes) / bits_per_s);
}

}  // namespace

Pacer::Pacer(Time opened, uint32_t votes_per_s)
    : least_bits_per_s_(std::max(Media::kLowestBitsPerS, votes_per_s * kBitsPerVote)),
      messages_paid_until_(opened + message_depth()),
      opened_(opened) {}

void Pacer::set_rendition(const Media& media, size_t rung) {
  bits_per_s_ = media.rung_bits_per_s[rung];
  least_bits_per_s_ = std::min(least_bits_per_s_, bits_per_s_);
  segment_ms_ = media.segment_ms;
  segment_percent_ = media.segment_percent(rung);
}

void Pacer::keep_beside(const Media& media) {
  if (bits_per_s_ != 0) return;
  segment_ms_ = media.segment_ms;
  segment_percent_ = media.segment_percent(0);
  const double spare = spare_rate() * media.rung_bits_per_s[0] / least_bits_per_s_;
  opening_share_ = std::min(opening_share_, static_cast<float>(spare));
}

// That segment may have been late.
void Pacer::resume(Time now, Time last_segment) {
  // This connection may have carried votes for long. The other has paid for their answers until then.
  const double since_s = message_rate() * to_seconds(now - last_segment) + kMessageBurstS;
  opening_bytes_ = std::min(opening_bytes_, static_cast<uint32_t>(since_s * least_bits_per_s_ / 8));
  last_picture_ = std::max(last_picture_, last_segment);
  slow_down(last_segment, kLowGears);
  if (started_) paid_until_ = std::max(paid_until_, last_segment + depth());
}

void Pacer::slow_down(Time from, uint8_t gear) {
  Time& until = slowed_until_[gear - 1];
  until = std::max(until, from + span_of(kWindowS));
  if (until > opened_) gear_ = std::max(gear_, gear);
}

// Short windows count packets, and have room only for jitter. Long ones count messages, and have as much more
// room as a slower bucket saves in one.
void Pacer::arrived_late(Time as_if_sent, size_t packets, size_t messages) {
  const auto paid_at = [&](size_t bytes) {
    const size_t newest = std::min<size_t>(bytes, last_bytes_);
    return as_if_sent + cost(newest, rate() * sent_bits_per_s_[0]) +
           cost(bytes - newest, rate() * std::ranges::max(sent_bits_per_s_));
  };
  paid_until_ = std::max(paid_until_, paid_at(packets) - (deep_ ? 0us : deadline::kJitter * 9 / 10));
  const Duration deep = depth();
  Duration room = deadline::kJitter;
  for (uint8_t gear = 1; gear <= kLowGears && paid_at(messages) - room > paid_until_; ++gear) {
    slow_down(as_if_sent, gear);
    room = span_of((kCap * kWindowS - burst_s()) / rate_in(gear) - kWindowS) - (depth() - deep);
  }
  paid_until_ = std::max(paid_until_, paid_at(messages) - room);
}

void Pacer::space_from(Time as_if_sent, size_t since) {
  last_picture_ = std::max(last_picture_, as_if_sent + spacing() * static_cast<int64_t>(since));
}

Duration Pacer::spacing() const { return span_of(segment_ms_ / (1000 * kCatchUp)); }

size_t Pacer::bytes_in(Duration span) const {
  return static_cast<size_t>(to_seconds(span) * bits_per_s_ / 8);
}

Duration Pacer::at_the_cap(size_t bytes, size_t plain_bytes, Duration period) {
  return span_of(kSegmentShare / kCap * to_seconds(period) * static_cast<double>(bytes) /
                 static_cast<double>(plain_bytes));
}

// A long window may begin with the deep bucket's last burst.
void Pacer::set_deep(Time now, bool deep) {
  if (std::exchange(deep_, deep) && !deep) slow_down(now, 1);
}

bool Pacer::fits_a_pair() const { return plain_bytes() < bytes_in(kDeepBurst); }

double Pacer::burst_s() const {
  const Duration deep = fits_a_pair() ? kDeepBurst : kDeepBurst - deadline::kJitter / 2;
  return segment_share() * segment_ms_ / 1000 + (deep_ ? to_seconds(deep) : kMessageBurstS);
}

// A window holds the bucket's depth, which is a segment and a burst, and what it drains meanwhile.
double Pacer::full_rate() const {
  return (kCap * kWindowS - burst_s()) / (kWindowS + to_seconds(deadline::kJitter));
}

double Pacer::rate_in(uint8_t gear) const {
  return segment_share() + kGearShares[gear] * (full_rate() - segment_share());
}

double Pacer::spare_rate() const { return 0.9 * (full_rate() - segment_share()); }

double Pacer::message_rate() const { return started_ ? spare_rate() : opening_share_; }

Duration Pacer::depth() const { return span_of(burst_s() / rate()); }

Duration Pacer::message_depth() const { return span_of(kMessageBurstS / message_rate()); }

// At worst the last segment filled the bucket, and a burst and a steady flow of messages followed, on that
// connection or on others that brought no segment. Even a viewer with no segment yet may have had the burst.
Time Pacer::owed_until() const {
  if (started_) return paid_until_;
  const double flow = std::max(kCap - kSegmentShare, message_rate() * least_bits_per_s_ / bits_per_s_);
  const double flowed_s = flow * std::max(to_seconds(opened_ - last_picture_), 0.0);
  const Time inherited = std::max(last_picture_ + depth() + span_of(flowed_s / rate()), opened_) +
                         span_of(kMessageBurstS / rate());
  return std::max(paid_until_, inherited + cost(opening_bytes_, rate() * bits_per_s_));
}

Time Pacer::picture_time(size_t bytes, Time needed, Duration longer_way) const {
  const Time paid = owed_until() + cost(bytes, rate() * bits_per_s_) - depth();
  if (deep_) return std::max(paid, last_picture_);
  return std::max(paid - longer_way, std::min(last_picture_ + period(), needed) - (period() - spacing()));
}

Time Pacer::bucket_time(size_t bytes) const {
  return paid_until_ + cost(bytes, rate() * least_bits_per_s_) - depth();
}

Time Pacer::unpaced_time(size_t bytes) const {
  return std::min(bucket_time(bytes), sent_deep_at_ + deadline::kJitter);
}

Time Pacer::message_time(size_t bytes) const {
  return std::max(bucket_time(bytes),
                  messages_paid_until_ + cost(bytes, message_rate() * least_bits_per_s_) - message_depth());
}

// Only late bytes can overfill the first bucket. These few then trickle on, or the viewer would leave.
Time Pacer::urgent_time(size_t bytes) const {
  if (!started_) return message_time(bytes);
  const Time trickle = messages_paid_until_ + cost(bytes, message_rate() * least_bits_per_s_);
  return std::max(std::min(bucket_time(bytes), trickle), unpaced_time(bytes));
}

size_t Pacer::message_burst() const { return static_cast<size_t>(kMessageBurstS * least_bits_per_s_ / 8); }

void Pacer::sent_segment(Time now, size_t bytes, bool picture, Duration longer_way) {
  paid_until_ = std::max(owed_until(), now + longer_way) + cost(bytes, rate() * bits_per_s_);
  sent_bits_per_s_ = {bits_per_s_, sent_bits_per_s_[0]};
  last_bytes_ = bytes;
  if (deep_) sent_deep_at_ = now;
  if (picture) last_picture_ = now;
  least_bits_per_s_ = bits_per_s_;
  started_ = true;
  while (gear_ > 0 && now >= slowed_until_[gear_ - 1]) --gear_;
}

void Pacer::sent_beside(Time now, size_t bytes) {
  const Time from = std::max(beside_paid_until_, now);
  // The votes come again by then.
  beside_paid_until_ =
      std::min(from + cost(bytes, message_rate() * least_bits_per_s_), now + deadline::kVoteRetry);
  paid_until_ =
      std::max(paid_until_, now) + span_of(to_seconds(beside_paid_until_ - from) * message_rate() / rate());
}

void Pacer::postpone(Duration late) {
  for (Time* time : {&paid_until_, &messages_paid_until_, &last_picture_}) *time += late;
}

void Pacer::forgo_messages(Time now, size_t bytes) {
  messages_paid_until_ =
      std::max(messages_paid_until_, now) + cost(bytes, message_rate() * least_bits_per_s_);
}

void Pacer::sent_message(Time now, size_t bytes) {
  paid_until_ = std::max(paid_until_, now) + cost(bytes, rate() * least_bits_per_s_);
  forgo_messages(now, bytes);
  if (!started_) opening_bytes_ += bytes;
}

}  // namespace duelcast
