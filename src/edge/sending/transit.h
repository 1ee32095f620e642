#pragma once

#include <absl/functional/function_ref.h>

#include <algorithm>
#include <boost/container/static_vector.hpp>
#include <span>

#include "contracts/protocol/messages.h"
#include "edge/sending/pacer.h"
#include "edge/sending/path_pace.h"
#include "edge/sending/steering.h"
#include "edge/sending/viewer_clock.h"

namespace duelcast {

// Follows a viewer's segments until they have arrived. It charges late ones to the pacer.
//
// Only the viewer knows what it has got, as a proxy or a receive buffer acknowledges bytes long before. But a
// report costs a third as much as a thin segment, so a fast path is asked for few. Between those, and for a
// client that sends none, TCP's acknowledgement stands in until a report says otherwise.
//
// A socket tells only how long all its bytes have waited. So it needs a look before each segment, before
// other bytes while `unacknowledged`, and in each group while `overlapping`.
class Transit {
 public:
  // A client speaks as soon as it is connected, which bounds the round trip through any proxy.
  void answered_in(Duration span) { round_trip_ = std::min(round_trip_, span); }
  void expect_reports() { reporting_ = true; }
  // `paced` is the least time that the edge gave its sending, which a `guarded` picture has from `guard_of`.
  // `report_every` is from the terms in force.
  void sent_segment(Time now, size_t bytes, bool picture, Duration paced, uint8_t report_every,
                    const Steering::Picture& shape, bool guarded = false);
  void sent_messages(size_t bytes) { written_ += bytes; }
  void look(Time now, const Flight& flight, const Steering& losses, Pacer& pacer);
  // True if segments are now awaited that the viewer would not report unless it is asked.
  // `may_probe` says whether the edge can afford a closer look at one more viewer.
  bool take(Time now, const protocol::Report& report, Pacer& pacer, absl::FunctionRef<bool()> may_probe);

  // Of the terms for the next segment. The edge may be short of packets or time, which are then `scarce`.
  uint8_t report_every(Time now, Duration period, Time lost_at, bool scarce) const;
  // See Report::count.
  uint8_t segments() const { return sent_.empty() ? 0 : sent_.back().count; }
  // Whether the path goes on beyond what acknowledges TCP's packets.
  bool proxied() const;

  bool awaits_report() const {
    return std::ranges::any_of(std::span(sent_).subspan(open_), [](const Sent& sent) { return sent.asked; });
  }
  bool unacknowledged() const { return following() && !sent_.back().acknowledged; }
  bool overlapping() const;
  // When the oldest segment that has not arrived was sent, or kNever.
  Time awaited_since() const { return following() ? sent_[open_].at : kNever; }
  // When a report of the newest segment should be back, or kNever if none is awaited.
  Time report_due() const;
  // As of the last look: whether a segment may follow those in flight, without risk that all arrive at once.
  bool has_room(size_t bytes, const Pacer& pacer) const;

  // Where a chain begins or ends, a keyframe meets a plain picture. The two must not arrive at once, so the
  // second waits for news of the first, which must come before a player would stall.
  bool suits_chains(const Pacer& pacer) const;

  // Pictures that take long may have a narrow link or a path that has become longer. A ping ahead of one
  // tells which.
  bool wants_ping(Time now) const;
  void pinged(Time now) { pinged_ = now; }
  Time pinged() const { return pinged_; }
  void take_pong(Time now);

  // Whether reports of each picture tell where the player is.
  bool follows_player() const { return rich_ && reports_each_ && !pace_.too_slow(); }
  // When a picture should go, in a run whose `largest` ones go at their slots, and when the pacer lets it.
  Time due_at(Time slot, size_t bytes, size_t largest) const;
  Time allowed_at(size_t bytes, const Pacer& pacer) const;
  // On a long path that loses packets, two repairs take longer than a player's buffer lasts. A picture that
  // came sooner would only make the player run ahead. So it leaves sooner by a margin, and its last byte is
  // kept back until it is due. Such a *guarded* picture tells nothing of the path's pace.
  // A size that `may_rise` needs that from each, and others from one now and then.
  void expect_picture(const Media& media, Index index, bool may_rise);
  // For how long the last byte of a picture that goes now is kept back for that, or 0.
  Duration guard_of(Time now, size_t bytes) const;
  // How much longer than a plain picture it takes, or 0.
  Duration longer_way(size_t bytes, const Pacer& pacer) const;

  const ViewerClock& clock() const { return clock_; }
  const PathPace& pace() const { return pace_; }
  // Of a picture like the last.
  Duration usual() const { return pace_.usual(pace_.last_bytes()); }
  // For how long the end of a picture must be kept back.
  Duration least_way(size_t bytes) const;
  // The further round trips that TCP's slow start adds to so many bytes, until a picture has arrived.
  int slow_start(size_t bytes) const;
  // On a new connection it may include a wait of the client's own, which the sure one does not.
  Duration sure_round_trip() const;
  Duration round_trip() const { return proxied() ? round_trip_ : hop_round_trip_; }
  // Of the round trip, what TCP cannot vouch for. If that was the client's own wait, delays seem that much
  // shorter than they are.
  Duration unproven() const { return reporting_ ? std::max(round_trip_ - hop_round_trip_, 0us) : 0us; }
  // When a report last told of a picture that was far later than usual.
  Time late_at() const { return late_at_; }

 private:
  using Span = std::chrono::duration<int32_t, std::micro>;
  struct Sent {
    Time at;
    // The count of bytes written up to its end, and its own.
    uint32_t end = 0;
    uint32_t bytes = 0;
    uint32_t plain_bytes = 0;
    Span paced{};
    // How long its acknowledgement took, aside from the round trip.
    Span hop_delay{};
    // How long it took by its report, once it is `reported`.
    Span delay{};
    // The count of segments up to it, as reports give that.
    uint8_t count = 0;
    bool picture : 1 = false;
    bool rich : 1 = false;
    bool asked : 1 = false;
    // Its terms asked for a report of it, and of few others.
    bool rare : 1 = false;
    bool acknowledged : 1 = false;
    bool reported : 1 = false;
    bool guarded : 1 = false;
    // The next battle may have another.
    Span period{};
  };

  bool following() const { return open_ < sent_.size(); }
  // That, or TCP has lately missed a delay, as it does when a viewer reads slowly.
  bool hidden() const;
  Duration margin() const;
  Duration next_margin() const;
  // How long it takes if nothing goes wrong.
  Duration usual_of(const Sent& sent) const;
  bool is_longer(Duration trip) const;
  // When the player is through with this segment, if it is with the one before at `ends`.
  Time played(Time ends, const Sent& sent) const;
  // When a picture must go, to find the player's buffer as long as it should be, or kNever.
  Time refill_at(size_t bytes) const;
  // When the bitrate cap has let this segment through, if it has the earlier ones at `before`.
  Time drained(Time before, const Sent& sent) const;
  // When a picture may go that takes the least way, after the last ones took as long as they did.
  Time apart_at(size_t bytes, const Pacer& pacer) const;
  Duration steady_way(size_t bytes) const;
  Time overdue_at(const Sent& sent) const;
  static bool disturbed(const Sent& sent, const Steering& losses);
  void charge_hop(const Sent& sent, const Steering& losses, Pacer& pacer) const;
  void settle(const Sent& sent, const Steering& losses, Pacer& pacer);
  // `arrived` is by the viewer's clock, and `heard` by the way that its report took.
  void take_arrival(Sent& sent, bool open, Time arrived, Time heard, Pacer& pacer);
  bool heeds(Time now, size_t next, Time arrived, Duration period, absl::FunctionRef<bool()> may_probe);
  void note_reading(const Sent& sent, Time arrived);
  uint8_t most_unreported(Duration period) const;
  bool reopen(size_t first, Time said, bool slow);
  void charge(const Sent& sent, Duration excess, Pacer& pacer) const;
  void keep_back(const Sent& sent, Duration stall, Pacer& pacer) const;
  void learn(const Sent& sent, Duration delay, bool disturbed, Pacer& pacer);

  // The last few, of which those from `open_` on have not arrived.
  boost::container::static_vector<Sent, 6> sent_;
  uint8_t open_ = 0;
  // Of segments, until the connection is no longer new.
  uint8_t age_ = 0;
  bool reporting_ = false;
  bool reports_each_ = false;
  // The viewer has left out a rare report. Asking again for each would put it ever further behind.
  bool omits_ = false;
  bool measured_ = false;
  // Pongs have raised the round trip, and on a narrow link only they can show that it has fallen again.
  bool lengthened_ = false;
  // Repairs take round trips that a player would miss, so the short windows count packets, as the cap allows.
  bool lossy_ = false;
  // Its segments are short, and it loses packets often.
  bool has_margin_ = false;
  // Of the next picture.
  bool may_guard_ = false;
  // Of the last picture that has arrived.
  bool rich_ = false;
  // The oldest in flight has many packets, and waits for a few that were lost.
  bool repairing_ = false;
  uint32_t written_ = 0;
  // Of those in flight, the bytes whose packets had not arrived at the last look.
  uint32_t missing_ = 0;
  PathPace pace_;
  ViewerClock clock_;
  Span period_{};
  // How much longer than TCP sees the viewer takes for a plain picture, by its last report.
  Span reading_{};
  uint32_t plain_bytes_ = 1;
  Time looked_;
  // When the player is through with the segments before `sent_`, less the way there.
  Time played_ = kNever;
  // The same for the bitrate cap.
  Time drained_;
  Duration waited_{};
  Duration hop_round_trip_{};
  Duration round_trip_ = 1s;
  // The round trips by the last pong, and by those that TCP has borne out. Its own lags by minutes.
  Span pong_trip_{};
  Span longer_hop_{};
  Time pinged_;
  // Of the last news of an arrival.
  Time heard_;
  Time late_at_;
  Time slow_at_;
  // When a report last told of a delay that TCP had not seen.
  Time unseen_at_ = Time::min();
};

}  // namespace duelcast
