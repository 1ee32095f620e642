#pragma once

#include "model/media.h"

namespace duelcast {

// Keeps one viewer's bytes within 110% of its rendition's bitrate, over any 10 s.
//
// Two leaky buckets count in time rather than bytes, so a change of bitrate needs no conversion. Every byte
// goes through the first. Small messages also go through the second, which holds them to what segments leave
// over, so that they delay no segment of a viewer who is on time.
class Pacer {
 public:
  // Nothing is paced before the first call.
  void set_rendition(const Media& media, size_t rung);
  bool has_rendition() const { return bits_per_s_ != 0; }
  // A segment arrived at this time on an earlier connection.
  void resume(Time last_segment);
  // The network held up the last segment, which arrived as if sent at this time.
  void delivered_late(Time when);

  // The earliest times at which these bytes may go.
  Time segment_time(size_t bytes) const;
  Time message_time(size_t bytes) const;
  // The most bytes of small messages that may ever go at once.
  size_t message_burst() const;
  void sent_segment(Time now, size_t bytes);
  void sent_message(Time now, size_t bytes);

 private:
  // The first bucket's rate, and what is left of it for small messages, as multiples of the bitrate.
  double rate() const;
  double message_rate() const;
  Duration cost(size_t bytes, double rate) const;
  Duration depth() const;

  uint32_t bits_per_s_ = 0;
  uint16_t segment_ms_ = 0;
  Time paid_until_;
  Time messages_paid_until_;
  Time last_segment_;
};

}  // namespace duelcast
