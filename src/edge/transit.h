#pragma once

#include <algorithm>
#include <boost/container/static_vector.hpp>

#include "contracts/protocol/messages.h"
#include "edge/pacer.h"
#include "edge/steering.h"

namespace duelcast {

// Follows a viewer's segments until they have arrived. It charges late ones to the pacer, and learns what the
// path carries.
//
// Only the viewer knows what it has got, as a proxy or a receive buffer acknowledges bytes long before. But a
// report costs a third as much as a thin segment, so a fast path is asked for few. Between those, and for a
// client that sends none, TCP's acknowledgement stands in until a report says otherwise.
//
// A socket tells only how long all its bytes have waited. So it needs a look before each segment, before
// other bytes while `unacknowledged`, and now and then while `overlapping`.
class Transit {
 public:
  // A client speaks as soon as it is connected, which bounds the round trip through any proxy.
  void answered_in(Duration span) { round_trip_ = std::min(round_trip_, span); }
  void expect_reports() { reporting_ = true; }
  // `paced` is the least time that the edge gave its sending, and `report_every` is from the terms in force.
  void sent_segment(Time now, size_t bytes, bool picture, Duration paced, uint8_t report_every);
  void sent_messages(size_t bytes) { written_ += bytes; }
  void look(Time now, const Flight& flight, const Steering& losses, Pacer& pacer);
  // True if segments are now awaited that the viewer would not report unless it is asked.
  bool take(Time now, const protocol::Report& report, Pacer& pacer);

  // Of the terms for the next segment.
  uint8_t report_every(Time now, Duration period, Time lost_at) const;
  // Whether the path goes on beyond what acknowledges TCP's packets.
  bool hidden() const;

  bool awaits_report() const { return following() && sent_[open_].asked; }
  bool unacknowledged() const { return following() && !sent_.back().acknowledged; }
  bool overlapping() const;
  // When the oldest segment that has not arrived was sent, or kNever.
  Time awaited_since() const { return following() ? sent_[open_].at : kNever; }
  // When a report of the newest segment should be back, or kNever if none is awaited.
  Time report_due() const;
  // As of the last look: whether a segment may follow those in flight, without risk that all arrive at once.
  bool has_room(size_t bytes, const Pacer& pacer) const;

  // What a narrow link or a standing queue adds to the way of every picture like the last.
  Duration usual() const { return usual(last_bytes_); }
  // For how long the end of a picture must be kept back.
  Duration least_way(size_t bytes) const;
  // The further round trips that TCP's slow start adds to so many bytes, until a picture has arrived.
  Duration slow_start(size_t bytes) const;
  // How long so many bytes would take at the pace of the last picture, aside from the round trip and from
  // what the edge itself held back. Empty before the first.
  std::optional<Duration> delay_of(size_t bytes) const;
  // The last two pictures each took nearly as long as they play, and had no more bytes than this.
  bool too_slow(size_t bytes) const { return too_slow_ && last_bytes_ < bytes * 5 / 4; }
  Duration round_trip() const { return reporting_ ? round_trip_ : hop_round_trip_; }
  // When a report last told of a picture that was far later than usual.
  Time late_at() const { return late_at_; }

 private:
  using Span = std::chrono::duration<int32_t, std::micro>;
  struct Sent {
    Time at;
    // The count of bytes written up to its end, and its own.
    uint32_t end = 0;
    uint32_t bytes = 0;
    Span paced{};
    // How long its acknowledgement took, aside from the round trip.
    Span hop_delay{};
    // The count of segments up to it, as reports give that.
    uint8_t count = 0;
    bool picture = false;
    bool asked = false;
    bool acknowledged = false;
    bool reported = false;
  };

  bool following() const { return open_ < sent_.size(); }
  Duration usual(size_t bytes) const;
  // The same, or more on a link that barely fits.
  Duration steady_way(size_t bytes) const;
  Time overdue_at(const Sent& sent) const;
  // How long a report took on its way up, beyond the least.
  Duration wait_on_way_up(Time now, uint32_t clock_ms);
  void take_arrival(Time now, const Sent& sent, Duration delay, Pacer& pacer);
  void settle(const Sent& sent, const Steering& losses, Pacer& pacer);
  void charge(const Sent& sent, Duration excess, Pacer& pacer) const;
  void keep_back(const Sent& sent, Duration stall, Pacer& pacer) const;
  void learn_delay(const Sent& sent, Duration delay, bool disturbed, Pacer& pacer);
  void learn_service(const Sent& sent, Duration delay, Pacer& pacer);

  // The last few, of which those from `open_` on have not arrived.
  boost::container::static_vector<Sent, 6> sent_;
  uint8_t open_ = 0;
  bool too_slow_ = false;
  bool reporting_ = false;
  bool measured_ = false;
  bool lossy_ = false;
  bool found_hidden_ = false;
  // The oldest in flight has many packets, and waits for a few that were lost.
  bool repairing_ = false;
  uint32_t written_ = 0;
  // Of those in flight, the bytes whose packets had not arrived at the last look.
  uint32_t missing_ = 0;
  // The least that the edge's clock has been ahead of a report's.
  std::optional<uint32_t> offset_ms_;
  uint32_t last_bytes_ = 0;
  // Of the last pictures. One hiccup after another must not pass for the path's pace.
  std::array<float, 4> us_per_byte_{};
  // Of the last picture, without what the edge itself held back.
  Span last_delay_{};
  Span most_usual_{};
  // What the last picture took by itself, and not behind the one before, and the lesser of the last two.
  Span last_own_{};
  Span service_{};
  Time last_arrival_;
  Time looked_;
  Duration waited_{};
  Duration hop_round_trip_{};
  Duration round_trip_ = 1s;
  Time late_at_;
  Time slow_at_;
};

}  // namespace duelcast
