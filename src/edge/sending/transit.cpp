#include "edge/sending/transit.h"

#include <bit>
#include <ranges>
#include <utility>

#include "contracts/model/deadlines.h"

namespace duelcast {
namespace {

using deadline::kJitter;
using deadline::kLongestSegment;
using deadline::kPlayerBuffer;

// A connection is new for so many segments.
constexpr uint8_t kNewFor = 16;
constexpr Duration kRoughFor = 60s;
// A segment that is so much later than usual holds the next one back.
constexpr Duration kSlack = kJitter / 2;
// Of the round trip, a client and a busy edge may take this much themselves.
constexpr Duration kAtTheEnds = 25ms;
constexpr Duration kPingsApart = 1s;

}  // namespace

void Transit::sent_segment(Time now, size_t bytes, bool picture, Duration paced, uint8_t report_every,
                           const Steering::Picture& shape, bool guarded) {
  const uint8_t count = sent_.empty() ? 1 : sent_.back().count + 1;
  Sent sent{now,
            written_ += bytes,
            static_cast<uint32_t>(bytes),
            picture ? static_cast<uint32_t>(shape.plain_bytes) : plain_bytes_,
            paced,
            {},
            {},
            count,
            picture,
            shape.rich()};
  sent.period = shape.period;
  sent.guarded = guarded;
  sent.asked = report_every != 0 && count % report_every == 0;
  sent.rare = sent.asked && report_every > 1;
  reports_each_ = report_every == 1;
  if (pinged_ == Time()) pong_trip_ = {};
  if (sent_.size() == sent_.capacity() && open_ > 0) {
    played_ = played(played_, sent_.front());
    drained_ = drained(drained_, sent_.front());
    sent_.erase(sent_.begin());
    --open_;
  } else if (sent_.size() == sent_.capacity()) {
    // Only bridges are small enough for so many to be in flight.
    sent.bytes += sent_.back().bytes;
    sent_.pop_back();
  }
  sent_.push_back(sent);
  if (picture && reporting_) pace_.expect(shape.plain_bytes);
  age_ = std::min<uint8_t>(age_ + 1, kNewFor);
  missing_ += bytes;
  looked_ = now;
}

void Transit::expect_picture(const Media& media, Index index, bool may_rise) {
  may_guard_ = !may_rise && index % media.group() != media.group() / 2;
}

void Transit::look(Time now, const Flight& flight, const Steering& losses, Pacer& pacer) {
  // Bytes have waited without a break from the last look until now, or until the last was acknowledged.
  const Time acknowledged = std::min(now, looked_ + flight.waited - std::exchange(waited_, flight.waited));
  looked_ = now;
  period_ = pacer.period();
  plain_bytes_ = pacer.plain_bytes();
  hop_round_trip_ = std::max(flight.least_round_trip, std::min<Duration>(longer_hop_, round_trip_));
  lossy_ = losses.has_lost() && hop_round_trip_ > kAtTheEnds;
  has_margin_ = losses.loses_often() && period_ < kLongestSegment / 2;
  pace_.limit_window(losses.safe_window(now), hop_round_trip_, pacer.period());
  for (Sent& sent : std::span(sent_).subspan(open_)) {
    if (sent.acknowledged) continue;
    sent.acknowledged = flight.unsent <= written_ - sent.end;
    sent.hop_delay = std::clamp<Duration>(acknowledged - sent.at - hop_round_trip_, 0us, Span::max());
    if (sent.acknowledged && sent.at < pinged_ && !hidden()) heard_ = acknowledged;
    // Its report may be read against a round trip that a busy client has lengthened.
    if (sent.acknowledged && sent.asked && !sent.rich) charge(sent, sent.hop_delay - usual_of(sent), pacer);
  }
  for (; following() && sent_[open_].acknowledged && !sent_[open_].asked; ++open_)
    settle(sent_[open_], losses, pacer);

  missing_ = flight.unsent - std::min(flight.unsent, flight.reordered);
  repairing_ = false;
  if (!following()) return;
  const Sent& oldest = sent_[open_];
  repairing_ = hop_round_trip_ > kAtTheEnds && !oldest.acknowledged && oldest.rich &&
               (flight.reordered > 0 || losses.lost_at() > oldest.at);
  if (!oldest.acknowledged || hidden()) charge(oldest, now - overdue_at(oldest) + kSlack, pacer);
  // Its report may be lost too, and come only after the next segment has gone.
  if (oldest.acknowledged && losses.lost_at() > oldest.at) charge_hop(oldest, losses, pacer);
}

// A stall that is in doubt counts as none. The player then runs fast until it is back where it is thought to
// be.
Time Transit::played(Time ends, const Sent& sent) const {
  if (!sent.picture) return kNever;
  const Time arrived = sent.at + (sent.reported ? Duration(sent.delay) : usual_of(sent));
  const bool starts = ends == kNever || arrived > ends + kAtTheEnds;
  const Time shown = starts ? arrived + kPlayerBuffer : ends;
  return shown + period_ - std::clamp<Duration>(shown - arrived - kPlayerBuffer, 0us, period_ / 21);
}

// A player never slows down. What a late picture has taken from its buffer stays lost until the edge gives it
// back, and the next lost packet would find none.
Time Transit::refill_at(size_t bytes) const {
  Time ends = played_;
  for (const Sent& sent : sent_) ends = played(ends, sent);
  return ends == kNever ? kNever : ends - kPlayerBuffer - pace_.usual(bytes);
}

// A player runs fast until the quickest pictures wait only for its buffer. If small ones arrived sooner than
// a keyframe, that would find it short.
Time Transit::due_at(Time slot, size_t bytes, size_t largest) const {
  if (!follows_player()) return slot;
  const Time due = slot + (pace_.usual(std::max(largest, bytes)) - pace_.usual(bytes));
  return std::min(due + margin(), refill_at(bytes)) - next_margin();
}

// A plain picture that took nearly a period would pass for one on a link that is too slow.
Duration Transit::margin() const {
  if (!has_margin_ || !follows_player() || hidden()) return 0us;
  const Duration room = period_ * 7 / 8 - pace_.usual(plain_bytes_);
  return std::clamp<Duration>(std::min(2 * hop_round_trip_ - kPlayerBuffer, room), 0us, kSlack);
}

// A new connection has yet to learn its pace.
Duration Transit::next_margin() const { return may_guard_ && age_ == kNewFor ? margin() : 0us; }

Duration Transit::guard_of(Time now, size_t bytes) const {
  if (next_margin() == 0us) return 0us;
  const Duration early = std::min(refill_at(bytes), now + margin()) - now;
  return early < kAtTheEnds / 2 ? 0us : pace_.usual(bytes) + early;
}

Duration Transit::usual_of(const Sent& sent) const {
  return std::max<Duration>(pace_.usual(sent.bytes), sent.guarded ? sent.paced : Span());
}

Time Transit::allowed_at(size_t bytes, const Pacer& pacer) const {
  const Time refill = follows_player() ? refill_at(bytes) : kNever;
  // It would end the guard of the last, on which the player would then run ahead.
  const Time guarded_until =
      !sent_.empty() && sent_.back().guarded ? sent_.back().at + sent_.back().paced : Time();
  return std::max({apart_at(bytes, pacer), guarded_until,
                   pacer.picture_time(bytes, refill == kNever ? kNever : refill - next_margin(),
                                      longer_way(bytes, pacer))});
}

Time Transit::drained(Time before, const Sent& sent) const {
  const auto drain = [&](size_t bytes) { return Pacer::at_the_cap(bytes, sent.plain_bytes, sent.period); };
  const uint32_t end = &sent == &sent_.back() ? written_ : (&sent + 1)->end - (&sent + 1)->bytes;
  // More small messages pile up behind it only in an interruption of seconds, which the cap leaves out.
  const Duration messages = end == sent.end ? 0us : std::min(drain(end - sent.end), kPlayerBuffer);
  return std::max(before, sent.at + (sent.reported ? sent.delay : sent.hop_delay)) + drain(sent.bytes) +
         messages;
}

// The pacer is charged only for what was later than usual, but no delay is sure to last. So this goes by the
// cap's own bucket, which the segments have filled as they really arrived.
Time Transit::apart_at(size_t bytes, const Pacer& pacer) const {
  if (lossy_ && !hidden()) return {};
  Time empty = drained_;
  for (const Sent& sent : sent_) empty = drained(empty, sent);
  const auto drain = [&](size_t some) {
    return Pacer::at_the_cap(some, pacer.plain_bytes(), pacer.period());
  };
  return empty + drain(bytes) - drain(pacer.most_at_once()) - least_way(bytes);
}

bool Transit::suits_chains(const Pacer& pacer) const {
  if (!reports_each_ && sure_round_trip() != round_trip()) return false;
  return round_trip() + (lossy_ ? kSlack : pace_.usual(pacer.plain_bytes())) <= pacer.period() + kSlack;
}

bool Transit::wants_ping(Time now) const {
  const bool slow = pace_.last_delay() > kJitter;
  return now >= pinged_ + kPingsApart &&
         (reports_each_ ? slow || lengthened_ : slow && !hidden() && usual() > kSlack / 2);
}

// A long path has more jitter.
bool Transit::is_longer(Duration trip) const {
  return trip > round_trip_ + std::max(kSlack, round_trip_ / 4);
}

void Transit::take_pong(Time now) {
  answered_in(now - pinged_);
  // It may have waited for the segment before it, or through a stall.
  const Duration trip = now < heard_ + 2 * kAtTheEnds || now > pinged_ + kPingsApart ? 0us : now - pinged_;
  const Duration lasting = std::min<Duration>(trip, std::exchange(pong_trip_, trip));
  // A second pong has to bear it out, whose ping waits until nothing is in flight.
  if (is_longer(trip)) pinged_ = {};
  if (!is_longer(lasting)) return;
  if (!hidden()) longer_hop_ = lasting;
  round_trip_ = lasting;
  lengthened_ = true;
  clock_.forget();
  pace_ = {};
}

Duration Transit::longer_way(size_t bytes, const Pacer& pacer) const {
  const size_t plain = pacer.plain_bytes();
  return bytes > plain ? pace_.usual(bytes) - pace_.usual(plain) : 0us;
}

// By its acknowledgement, which may itself have been late or lost.
void Transit::charge_hop(const Sent& sent, const Steering& losses, Pacer& pacer) const {
  // Late acknowledgements are in the usual delay too, and a small segment's may be nothing else.
  const bool resent = !sent.rich && losses.lost_at() > sent.at;
  const Duration allowed = resent ? 0us : usual_of(sent) - (disturbed(sent, losses) ? kJitter / 3 : 0us);
  charge(sent, sent.hop_delay - allowed, pacer);
}

// TCP holds packets back for a while after a loss. Large segments may never be free of losses for that long.
bool Transit::disturbed(const Sent& sent, const Steering& losses) {
  return losses.lost_at() > sent.at - (sent.rich ? 0us : kTroubleRemembered);
}

void Transit::settle(const Sent& sent, const Steering& losses, Pacer& pacer) {
  charge_hop(sent, losses, pacer);
  const bool lost = losses.lost_at() > sent.at;
  // On a long path, acknowledgements tell less exactly whether the player stalled.
  if (const Duration stall = sent.hop_delay - usual_of(sent); lost && stall > kPlayerBuffer + round_trip())
    keep_back(sent, stall - kPlayerBuffer / 2 - round_trip() / 2, pacer);
  if (sent.picture && !hidden()) learn(sent, sent.hop_delay, disturbed(sent, losses), pacer);
}

bool Transit::take(Time now, const protocol::Report& report, Pacer& pacer,
                   absl::FunctionRef<bool()> may_probe) {
  if (sent_.empty() || !reporting_) return false;
  // The first report answers Joined, which went with the first segment.
  if (!measured_ && !clock_.known() && report.count == 0) answered_in(now - sent_.front().at);
  const Duration waited = report.waited_ms * 1ms;
  const Time said = clock_.place(now, report.at_ms + report.waited_ms);
  const auto behind = [this](uint8_t count) { return static_cast<uint8_t>(sent_.back().count - count); };
  const size_t next = std::ranges::count_if(
      sent_, [&](const Sent& sent) { return behind(sent.count) >= behind(report.count); });
  for (size_t i = open_; i < next; ++i)
    omits_ |= sent_[i].rare && (i + 1 < next || waited > deadline::kHoldAfter);
  const Time slow_before = slow_at_;
  const bool heeded = heeds(now, next, said - waited, pacer.period(), may_probe);
  if (next > 0 && sent_[next - 1].count == report.count) {
    Sent& sent = sent_[next - 1];
    note_reading(sent, said - waited);
    if (heeded) take_arrival(sent, next > open_, said - waited, now - waited, pacer);
  }
  open_ = std::max<uint8_t>(open_, next);
  return heeded && next < sent_.size() && reopen(next, said, slow_at_ != slow_before);
}

// A busy machine makes all its viewers late, and would stay busy if each then reported every small segment.
// So an edge probes only some of those that turn late at a time, and goes on with those whose link proves
// narrow.
bool Transit::heeds(Time now, size_t next, Time arrived, Duration period,
                    absl::FunctionRef<bool()> may_probe) {
  const Sent& sent = sent_[std::max<size_t>(next, 1) - 1];
  if (rich_ || now < slow_at_ + kTroubleRemembered) return true;
  if (!sent.acknowledged || arrived - sent.at - round_trip_ <= sent.hop_delay + period / 4) return true;
  if (age_ == kNewFor && !may_probe()) return false;
  slow_at_ = now;
  return true;
}

// A picture that took far longer than it plays has waited in a stall or a jam, which says nothing of the
// pace.
void Transit::note_reading(const Sent& sent, Time arrived) {
  const Duration unseen = arrived - sent.at - round_trip_ - sent.hop_delay;
  if (!sent.picture || !sent.acknowledged || unseen > 2 * sent.period) return;
  const Duration as_plain = unseen * sent.plain_bytes / std::max(sent.bytes, sent.plain_bytes / 2);
  reading_ = std::clamp<Duration>(as_plain, 0us, sent.period);
}

void Transit::take_arrival(Sent& sent, bool open, Time arrived, Time heard, Pacer& pacer) {
  if (sent.reported) return;
  sent.reported = true;
  heard_ = heard;
  pong_trip_ = std::clamp<Duration>(heard - sent.at, 0us, pong_trip_);
  answered_in(std::max<Duration>(heard - sent.at, 0us));
  if (arrived < sent.at + round_trip_ - kSlack) {
    clock_.forget();
    arrived = heard;
  }
  const Duration delay = std::max<Duration>(arrived - sent.at - round_trip_, 0us);
  sent.delay = std::min<Duration>(delay, Span::max());
  const bool unseen = sent.acknowledged && delay > std::max(sent.hop_delay, sent.paced) + kSlack;
  if (unseen) unseen_at_ = heard;
  // Its acknowledgement has told as much.
  if (!open && !unseen) return;

  const Duration excess = delay - usual_of(sent);
  // What delayed this one may be in the usual delay too.
  charge(sent, excess > kSlack ? std::min(delay, excess + kJitter / 3) : excess, pacer);
  if (!sent.picture) return;
  if (measured_ && excess > kSlack) late_at_ = heard;
  if (measured_ && sent.asked && excess > kPlayerBuffer) keep_back(sent, excess - kPlayerBuffer / 2, pacer);
  learn(sent, delay, false, pacer);
  measured_ = true;
  if (delay > pacer.period() / 4 && (sent.rich || pace_.even())) slow_at_ = heard;
}

// A viewer lacks the segments from `first` on. If they are overdue or follow a `slow` one, they are awaited
// whatever TCP says. Returns as `take` does.
bool Transit::reopen(size_t first, Time said, bool slow) {
  const Sent& missing = sent_[first];
  if (missing.acknowledged && said > overdue_at(missing) + missing.hop_delay) unseen_at_ = said;
  if (!hidden() || (said <= overdue_at(missing) && !slow)) return false;
  const bool will_report = sent_.back().asked;
  open_ = first;
  for (Sent& sent : std::span(sent_).subspan(first)) sent.asked = true;
  return !will_report;
}

// What follows a late segment piles up behind it. Beyond TCP's sight, more than a second's worth does so only
// in the viewer's own interruption, which the cap leaves out.
void Transit::charge(const Sent& sent, Duration excess, Pacer& pacer) const {
  if (excess <= 0us) return;
  size_t bytes = sent.bytes + (written_ - sent.end);
  if (sent.acknowledged) bytes = std::min(bytes, pacer.bytes_in(kLongestSegment));
  pacer.arrived_late(sent.at + excess + longer_way(sent.bytes, pacer),
                     repairing_ ? std::min<size_t>(missing_, bytes) : bytes, bytes);
}

// After a stall the player runs that much later. Pictures that waited in its buffer would delay a switch, so
// they wait here. A bridge takes no time to play and empties the buffer, so only pictures behind the last
// count.
void Transit::keep_back(const Sent& sent, Duration stall, Pacer& pacer) const {
  const Sent* first = &sent_.back();
  if (!first->picture) return;
  while (first != &sent && (first - 1)->picture) --first;
  pacer.space_from(sent.at + stall, static_cast<uint8_t>(sent_.back().count - first->count));
}

void Transit::learn(const Sent& sent, Duration delay, bool disturbed, Pacer& pacer) {
  const Duration before = steady_way(sent.bytes);
  rich_ = sent.rich;
  pace_.learn({sent.at, delay, sent.paced, sent.bytes, disturbed, sent.plain_bytes, sent.guarded},
              pacer.period());
  // A link that barely fits cannot make up for lost time. Pictures that tried would wait on the way, where
  // they delay a switch.
  pacer.wait_until(pace_.free_at(written_ - sent.end) - kSlack / 2);
  // A link that widens brings pictures closer together, by more than the cap allows for jitter.
  if (before > kJitter) pacer.charge_time(before - std::clamp(steady_way(sent.bytes), kJitter, before));
}

// Where TCP has seen a loss, the short windows count packets. Those of a narrow link are far enough apart.
Duration Transit::steady_way(size_t bytes) const { return lossy_ && !hidden() ? 0us : pace_.steady(bytes); }

// If a narrow link widens, the next picture would come too soon after the last. On the narrow one, its end
// waits longer than this anyway.
Duration Transit::least_way(size_t bytes) const {
  const Duration way = steady_way(bytes);
  return way > kJitter * 9 / 8 ? way - kJitter * 3 / 4 : 0us;
}

int Transit::slow_start(size_t bytes) const {
  return pace_.last_bytes() > 0 ? 0 : static_cast<int>(std::bit_width(bytes / Steering::kFirstFlightBytes));
}

Duration Transit::sure_round_trip() const { return age_ == kNewFor ? round_trip() : hop_round_trip_; }

// A stalled viewer's receive buffer takes all that is sent until a report is missed. If that plays for 3 s at
// most, no speed of reading it breaks the bitrate cap. For a fresh bar, it must also be read within a second.
uint8_t Transit::most_unreported(Duration period) const {
  const int64_t backlog = std::min(3s / period, 1s / std::max<Duration>(reading_, 1ms));
  // One more follows the segment whose report is missed.
  return static_cast<uint8_t>(std::max<int64_t>(backlog - 1, 1));
}

// Many viewers are late at once if their edge or its network is short of something, and reports would add to
// that. They add little to a large picture, but a small one needs them only on a narrow link.
uint8_t Transit::report_every(Time now, Duration period, Time lost_at, bool scarce) const {
  if (!reporting_) return 0;
  if (!measured_ || omits_) return 1;
  // A few more tell a proxy from a client that was busy as it joined.
  const uint8_t often = std::min<uint8_t>(most_unreported(period), 4);
  uint8_t seldom = proxied() && age_ < kNewFor ? often : most_unreported(period);
  // The terms that ask for reports of waits may be held up with their segment, so that one must be awaited.
  if (proxied() && reports_each_ && (rich_ || !scarce))
    seldom = static_cast<uint8_t>(sent_.back().count + 1) % often == 0 ? often : 1;
  const size_t bytes = pace_.last_bytes();
  // The report of a wait has to come before the next segment goes.
  const bool far = proxied() && round_trip_ + usual() + deadline::kReportAfter > period * 9 / 10;
  if (far && !scarce && age_ == kNewFor) return 1;
  if (!rich_)
    return now < slow_at_ + kTroubleRemembered && hidden() && (!scarce || pace_.too_slow()) ? 1 : seldom;
  // Chasers need reports, for as long as the path may lose another packet.
  const bool rough = now < std::max(late_at_, lost_at) + kRoughFor;
  const bool narrow = pace_.steady(bytes) > period / 4 || now < slow_at_ + kTroubleRemembered;
  return far || rough || narrow ? 1 : seldom;
}

bool Transit::proxied() const { return reporting_ && round_trip_ > hop_round_trip_ * 5 / 4 + kAtTheEnds; }

bool Transit::hidden() const { return proxied() || looked_ < unseen_at_ + 2 * kTroubleRemembered; }

// The segments of one write are acknowledged together.
bool Transit::overlapping() const {
  return sent_.size() > open_ + 1U && sent_[open_].at != sent_.back().at && !sent_.back().acknowledged &&
         !sent_[open_].asked;
}

Time Transit::overdue_at(const Sent& sent) const {
  return sent.at + (sent.asked && sent.acknowledged ? round_trip_ : hop_round_trip_) + usual_of(sent) +
         kSlack;
}

Time Transit::report_due() const {
  return following() && sent_.back().asked ? sent_.back().at + round_trip_ + usual_of(sent_.back()) : kNever;
}

bool Transit::has_room(size_t bytes, const Pacer& pacer) const {
  if (!following()) return true;
  if (pinged_ == Time() && is_longer(pong_trip_)) return false;
  // Where TCP sees the whole path, what is held up after an acknowledgement is more likely the report.
  // A lost one comes again a round trip after the next.
  const Duration repair =
      lossy_ ? std::max<Duration>(pacer.period(), kLongestSegment / 2) + hop_round_trip_ : pacer.period();
  const Time doubted_until = hidden() ? Time() : overdue_at(sent_[open_]) + repair;
  const auto oldest = std::ranges::find_if(sent_.begin() + open_, sent_.end(), [&](const Sent& sent) {
    return !sent.acknowledged || looked_ > doubted_until;
  });
  if (oldest == sent_.end()) return true;
  const size_t together = oldest->bytes + (written_ - oldest->end) + bytes;
  if (together <= pacer.most_at_once()) return true;
  // No pong may let a queue grow until the bar is stale.
  const Duration most =
      std::max(kLongestSegment, lengthened_ ? 0us : round_trip() + pacer.period() + usual());
  if (oldest + 1 != sent_.end() && together > pacer.bytes_in(most)) return false;
  // Packets that cannot have been acknowledged yet are not missing.
  const size_t young =
      oldest + 1 != sent_.end() && looked_ <= overdue_at(sent_.back()) ? sent_.back().bytes : 0;
  // Unless packets are lost, all that follows a late segment would arrive with it. So it waits for news,
  // unless that usually takes so long that the viewer would fall ever further behind. A keyframe meets a
  // plain picture too seldom for that.
  const bool at_key = oldest + 1 == sent_.end() &&
                      (oldest->bytes > oldest->plain_bytes * 9 / 8 || bytes > pacer.plain_bytes() * 9 / 8);
  if (repairing_ && missing_ <= pacer.bytes_in(kJitter) + young) return true;
  if (at_key && !lossy_) return false;
  if (lossy_) return looked_ <= overdue_at(*oldest);
  const Time news = overdue_at(*oldest) - kSlack;
  const Duration in_flight = pacer.period() * (sent_.end() - oldest);
  // A far proxy's acknowledgement is no such news.
  if (oldest->asked && !oldest->acknowledged && proxied())
    return looked_ <= overdue_at(*oldest) && in_flight - kAtTheEnds < round_trip_ + usual_of(*oldest);
  return looked_ <= news && oldest->at + in_flight - kAtTheEnds < news;
}

}  // namespace duelcast
