#pragma once

#include "model/media.h"

namespace duelcast {

// Keeps one viewer's bytes within 110% of its rendition's bitrate, over any 10 s.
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
  // A segment arrived at this time on an earlier connection.
  void resume(Time last_segment);
  // The network held up the last segment, which arrived as if sent at this time.
  void delivered_late(Time when);

  bool started() const { return started_; }

  // The earliest times at which these bytes may go. A segment needs a rendition.
  Time segment_time(size_t bytes) const;
  Time message_time(size_t bytes) const;
  // The most bytes of small messages that may ever go at once.
  size_t message_burst() const;
  void sent_segment(Time now, size_t bytes);
  void sent_message(Time now, size_t bytes);

 private:
  // As multiples of the bitrate: the first bucket's rate, what segments leave of it, and the second's rate.
  double rate() const;
  double spare_rate() const;
  double message_rate() const;
  Duration depth() const;
  Duration message_depth() const;
  // The first bucket as a segment finds it, with all that an earlier connection may have left in it.
  Time owed_until() const;

  uint32_t bits_per_s_ = 0;
  // The lowest that may have been in force since the last segment.
  uint32_t least_bits_per_s_;
  uint16_t segment_ms_ = 1000;
  bool started_ = false;
  Time paid_until_;
  Time messages_paid_until_;
  Time last_segment_;
  Time opened_;
  // Sent before the first segment.
  size_t opening_bytes_ = 0;
};

}  // namespace duelcast
