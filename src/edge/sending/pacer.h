#pragma once

#include "contracts/model/media.h"

namespace duelcast {

// Keeps one viewer's bytes within 110% of its rendition's bitrate, as they arrive.
//
// Two leaky buckets count in time rather than bytes, so a change of bitrate needs no conversion. Every byte
// goes through the first. Small messages also go through the second, which holds them to what segments leave
// over, so that they delay no segment of a viewer who is on time.
//
// Until its first segment, a connection may be that of a viewer at any bitrate, whose earlier connection has
// just filled the first bucket. So the second starts full, and drains at a share of the lowest bitrate.
class Pacer {
 public:
  // The lowest bitrate is taken to be high enough for the answers to `votes_per_s`.
  Pacer(Time opened, uint32_t votes_per_s);

  // Of the next segment. A higher bitrate is not in force until that has been sent.
  void set_rendition(const Media& media, size_t rung);
  // Another connection carries this viewer's run, so one with none keeps to what its segments leave over.
  void keep_beside(const Media& media);
  // A segment arrived at this time on an earlier connection.
  void resume(Time now, Time last_segment);
  // The network may have held up the newest bytes, so that they arrived as if sent at this time. So many came
  // in `packets`, and completed messages of so many: a packet that was lost holds up all that follow it.
  void arrived_late(Time as_if_sent, size_t packets, size_t messages);
  // A picture arrived as if sent at this time, and so many have been sent since. The next keeps its distance.
  void space_from(Time as_if_sent, size_t since);
  // What has been sent takes this much longer to pay for.
  void charge_time(Duration more) { paid_until_ += more; }
  // The next picture goes no sooner.
  void wait_until(Time time) { space_from(time - spacing(), 0); }

  // A deep bucket holds all that the cap lets arrive at once, which is two segments of 250 ms, and pictures
  // need not be apart. That leaves no room for jitter, so it is for a path that has lost no packet. Longer
  // segments cannot share a write anyway, so they keep half of that room.
  void set_deep(Time now, bool deep);
  bool deep() const { return deep_; }
  bool has_drained(Time now) const { return paid_until_ <= now; }
  // Whether two plain segments fit a deep bucket.
  bool fits_a_pair() const;

  Duration period() const { return segment_ms_ * 1ms; }
  Time last_picture() const { return last_picture_; }
  bool started() const { return started_; }
  // Whether the next segment's bitrate is above the last one's.
  bool rising() const { return started_ && bits_per_s_ > sent_bits_per_s_[0]; }
  // The bytes of the rendition's bitrate in this time.
  size_t bytes_in(Duration span) const;
  // Of a plain segment that fills its budget.
  size_t plain_bytes() const { return bytes_in(period()) * 95 / 100; }
  // So many may arrive at the same moment, with a few small messages.
  size_t most_at_once() const { return plain_bytes() + bytes_in(deep_ ? kDeepBurst : 265ms); }
  // How long so many bytes take at 110% of a rung with such plain segments.
  static Duration at_the_cap(size_t bytes, size_t plain_bytes, Duration period);

  // The earliest times at which these bytes may go. Segments need a rendition. Pictures are also kept apart,
  // so that a late run catches up no faster than a player plays, but not beyond when one is `needed` to
  // refill its buffer. One whose way is longer than a plain one's may go that much sooner.
  Time picture_time(size_t bytes, Time needed = kNever, Duration longer_way = 0us) const;
  // The room for one whole segment is kept for the picture that follows.
  Time bridge_time() const { return owed_until(); }
  Time message_time(size_t bytes) const;
  // For bytes that no bucket holds back. They use the room for jitter, which a deep burst has just taken.
  Time unpaced_time(size_t bytes) const;
  // For the few messages that have a deadline, and so may delay a segment or a vote's answer.
  Time urgent_time(size_t bytes) const;
  // The most bytes of small messages that may ever go at once.
  size_t message_burst() const;
  void sent_segment(Time now, size_t bytes, bool picture, Duration longer_way = 0us);
  void sent_message(Time now, size_t bytes);
  // Takes so many bytes from the small messages' share, which leaves them to a viewer who is behind.
  void forgo_messages(Time now, size_t bytes);
  // Another connection may send these, at the rate of small messages. They delay only segments.
  void sent_beside(Time now, size_t bytes);
  // What was sent last went this much later than was said.
  void postpone(Duration late);
  // The edge serves each viewer about so late. Pictures that kept their distance on top of that would fall
  // ever further behind.
  void allow_for(Duration lateness) { last_picture_ -= lateness; }

 private:
  static constexpr uint8_t kLowGears = 2;
  // Of the bitrate. A short window is allowed 275 ms beside a segment.
  static constexpr Duration kDeepBurst = 270ms;

  double segment_share() const { return segment_percent_ / 100.0; }
  // As multiples of the bitrate: the first bucket's rate, what segments leave of it, and the second's rate.
  double full_rate() const;
  double rate_in(uint8_t gear) const;
  double rate() const { return rate_in(gear_); }
  double spare_rate() const;
  double message_rate() const;
  // In seconds of the bitrate.
  double burst_s() const;
  Time bucket_time(size_t bytes) const;
  Duration spacing() const;
  Duration depth() const;
  Duration message_depth() const;
  // The first bucket as a segment finds it, with all that an earlier connection may have left in it.
  Time owed_until() const;
  void slow_down(Time from, uint8_t gear);

  uint32_t bits_per_s_ = 0;
  // The lowest that may have been in force since the last segment.
  uint32_t least_bits_per_s_;
  // Of that, for the messages before the first segment.
  float opening_share_ = 0.25;
  // Of the last two segments, the newest first.
  std::array<uint32_t, 2> sent_bits_per_s_{};
  uint32_t last_bytes_ = 0;
  uint16_t segment_ms_ = 1000;
  uint8_t segment_percent_ = 95;
  bool started_ = false;
  bool deep_ = false;
  // Above 0 while a long window may begin with late bytes. The later they were, the more slowly the first
  // bucket then drains, to pay for them.
  uint8_t gear_ = 0;
  // Sent before the first segment.
  uint32_t opening_bytes_ = 0;
  std::array<Time, kLowGears> slowed_until_{};
  Time paid_until_;
  Time messages_paid_until_;
  Time beside_paid_until_;
  Time last_picture_;
  Time sent_deep_at_ = kLongAgo;
  Time opened_;
};

}  // namespace duelcast
