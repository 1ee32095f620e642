#include "edge/transit.h"

#include <bit>
#include <utility>

#include "contracts/model/deadlines.h"

namespace duelcast {
namespace {

using deadline::kJitter;
using deadline::kLongestSegment;
using deadline::kPlayerBuffer;

constexpr uint8_t kRarely = 16;
constexpr Duration kRoughFor = 60s;
// A segment that is so much later than usual holds the next one back.
constexpr Duration kSlack = kJitter / 2;
// Of the round trip, a client and a busy edge may take this much themselves.
constexpr Duration kAtTheEnds = 10ms;

}  // namespace

void Transit::sent_segment(Time now, size_t bytes, bool picture, Duration paced, uint8_t report_every) {
  const uint8_t count = sent_.empty() ? 1 : sent_.back().count + 1;
  Sent sent{now, written_ += bytes, static_cast<uint32_t>(bytes), paced, {}, count, picture};
  sent.asked = report_every != 0 && count % report_every == 0;
  if (sent_.size() == sent_.capacity() && open_ > 0) {
    sent_.erase(sent_.begin());
    --open_;
  } else if (sent_.size() == sent_.capacity()) {
    // Only bridges are small enough for so many to be in flight.
    sent.bytes += sent_.back().bytes;
    sent_.pop_back();
  }
  sent_.push_back(sent);
  // A smaller size after a picture that was too slow is meant for that pace.
  if (picture && reporting_ && last_own_ >= most_usual_ && bytes * 5 / 4 < last_bytes_)
    us_per_byte_.fill(us_per_byte_.back());
  missing_ += bytes;
  looked_ = now;
}

void Transit::look(Time now, const Flight& flight, const Steering& losses, Pacer& pacer) {
  // Bytes have waited without a break from the last look until now, or until the last was acknowledged.
  const Time acknowledged = std::min(now, looked_ + flight.waited - std::exchange(waited_, flight.waited));
  looked_ = now;
  lossy_ = losses.lost_at() != Time();
  hop_round_trip_ = flight.least_round_trip;
  for (Sent& sent : std::span(sent_).subspan(open_)) {
    if (sent.acknowledged) continue;
    sent.acknowledged = flight.unsent <= written_ - sent.end;
    sent.hop_delay = std::clamp<Duration>(acknowledged - sent.at - hop_round_trip_, 0us, Span::max());
  }
  for (; following() && sent_[open_].acknowledged && !sent_[open_].asked; ++open_)
    settle(sent_[open_], losses, pacer);

  missing_ = flight.unsent - std::min(flight.unsent, flight.reordered);
  repairing_ = false;
  if (!following()) return;
  const Sent& oldest = sent_[open_];
  repairing_ = !oldest.acknowledged && oldest.bytes > Steering::kFirstFlightBytes &&
               (flight.reordered > 0 || losses.lost_at() > oldest.at);
  if (!oldest.acknowledged || hidden()) charge(oldest, now - overdue_at(oldest) + kSlack, pacer);
}

// By its acknowledgement, which may itself have been late or lost.
void Transit::settle(const Sent& sent, const Steering& losses, Pacer& pacer) {
  const bool small = sent.bytes <= Steering::kFirstFlightBytes;
  const bool lost = losses.lost_at() > sent.at;
  // TCP holds packets back for a while after a loss. Large segments may never be free of losses for that
  // long.
  const bool disturbed = lost || (small && losses.lost_at() > sent.at - kTroubleRemembered);
  // Late acknowledgements are in the usual delay too, and a small segment's may be nothing else.
  const Duration allowed = small && lost ? 0us : usual(sent.bytes) - (disturbed ? kJitter / 3 : 0us);
  charge(sent, sent.hop_delay - allowed, pacer);
  // On a long path, acknowledgements tell less exactly whether the player stalled.
  if (const Duration stall = sent.hop_delay - usual(sent.bytes); lost && stall > kPlayerBuffer + round_trip())
    keep_back(sent, stall - kPlayerBuffer / 2 - round_trip() / 2, pacer);
  if (sent.picture && !hidden()) learn_delay(sent, sent.hop_delay, disturbed, pacer);
}

bool Transit::take(Time now, const protocol::Report& report, Pacer& pacer) {
  if (sent_.empty() || !reporting_) return false;
  // The first report answers Joined, which went with the first segment.
  if (!offset_ms_ && report.count == 0) answered_in(now - sent_.front().at);
  const Time said = now - wait_on_way_up(now, report.at_ms + report.waited_ms);
  const uint8_t behind = sent_.back().count - report.count;
  const size_t next = std::ranges::count_if(sent_, [&](const Sent& sent) {
    return static_cast<uint8_t>(sent_.back().count - sent.count) >= behind;
  });

  if (next > 0 && sent_[next - 1].count == report.count && !std::exchange(sent_[next - 1].reported, true)) {
    const Sent& sent = sent_[next - 1];
    answered_in(std::max<Duration>(now - report.waited_ms * 1ms - sent.at, 0us));
    const Duration delay = said - report.waited_ms * 1ms - sent.at - round_trip_;
    // The viewer's clock has stood still, as when a phone sleeps.
    if (delay < -kSlack) *offset_ms_ += (now - said) / 1ms;
    const bool unseen = sent.acknowledged && delay > std::max(sent.hop_delay, sent.paced) + kSlack;
    found_hidden_ |= unseen;
    if (next > open_ || unseen) take_arrival(now, sent, std::max(delay, 0us), pacer);
  }
  open_ = std::max<uint8_t>(open_, next);
  if (next == sent_.size() || (said <= overdue_at(sent_[next]) && slow_at_ != now)) return false;
  found_hidden_ |= sent_[next].acknowledged && said > overdue_at(sent_[next]) + sent_[next].hop_delay;
  if (!hidden()) return false;
  // Whatever TCP says, the rest are still on their way.
  const bool will_report = sent_.back().asked;
  for (Sent& sent : std::span(sent_).subspan(open_ = next)) sent.asked = true;
  return !will_report;
}

// A report that was slow on its way up says nothing against the way down. The least leaks, as clocks drift.
Duration Transit::wait_on_way_up(Time now, uint32_t clock_ms) {
  const uint32_t offset_ms = now.time_since_epoch() / 1ms - clock_ms;
  const int32_t wait_ms = std::max(static_cast<int32_t>(offset_ms - offset_ms_.value_or(offset_ms)) - 1, 0);
  offset_ms_ = offset_ms - wait_ms;
  return wait_ms * 1ms;
}

void Transit::take_arrival(Time now, const Sent& sent, Duration delay, Pacer& pacer) {
  const Duration excess = delay - usual(sent.bytes);
  // What delayed this one may be in the usual delay too.
  charge(sent, excess > kSlack ? std::min(delay, excess + kJitter / 3) : excess, pacer);
  if (delay > pacer.period() / 4) slow_at_ = now;
  if (!sent.picture) return;
  if (measured_ && excess > kSlack) late_at_ = now;
  if (measured_ && sent.asked && excess > kPlayerBuffer) keep_back(sent, excess - kPlayerBuffer / 2, pacer);
  learn_delay(sent, delay, false, pacer);
  measured_ = true;
}

// What follows a late segment piles up behind it. Beyond TCP's sight, more than a second's worth does so only
// in the viewer's own interruption, which the cap leaves out.
void Transit::charge(const Sent& sent, Duration excess, Pacer& pacer) const {
  if (excess <= 0us) return;
  size_t bytes = sent.bytes + (written_ - sent.end);
  if (sent.acknowledged) bytes = std::min(bytes, pacer.bytes_in(kLongestSegment));
  pacer.arrived_late(sent.at + excess, repairing_ ? std::min<size_t>(missing_, bytes) : bytes, bytes);
}

// After a stall the player runs that much later. Pictures that waited in its buffer would delay a switch, so
// they wait here. A bridge empties the buffer anyway.
void Transit::keep_back(const Sent& sent, Duration stall, Pacer& pacer) const {
  if (sent_.back().picture)
    pacer.space_from(sent.at + stall, static_cast<uint8_t>(sent_.back().count - sent.count));
}

// A link that is barely fast enough cannot make up for lost time. Pictures that tried would wait on the way,
// where they delay a switch, and come all at once if the link widens.
void Transit::learn_service(const Sent& sent, Duration delay, Pacer& pacer) {
  const Time arrival = sent.at + delay;
  const Duration own = std::clamp<Duration>(
      arrival - std::max(sent.at, std::exchange(last_arrival_, arrival)), 0us, pacer.period());
  const Duration before = std::exchange(last_own_, own);
  // The one before may have been of a higher rung.
  service_ = last_bytes_ > sent.bytes * 5 / 4 ? 0us : std::min(own, before);
  too_slow_ = service_ > pacer.period() * 95 / 100;
  if (too_slow_)
    pacer.wait_until(arrival + Duration(service_) * (written_ - sent.end) / sent.bytes - kSlack / 2);
}

// A delay never becomes usual through losses. Half of the first is enough to begin with.
void Transit::learn_delay(const Sent& sent, Duration delay, bool disturbed, Pacer& pacer) {
  const Duration before = steady_way(sent.bytes);
  learn_service(sent, delay, pacer);
  // A picture that took about as long as the edge gave it shows no limit of the path's.
  last_delay_ = std::min<Duration>(
      delay < sent.paced * 5 / 4 ? std::max<Duration>(delay - sent.paced, 0us) : delay, Span::max());
  const bool first = std::exchange(last_bytes_, sent.bytes) == 0;
  if (disturbed && delay > usual(sent.bytes)) return;
  const auto pace = [&](Duration span) {
    return static_cast<float>(span.count()) / static_cast<float>(sent.bytes);
  };
  if (first) us_per_byte_.fill(pace(std::min(delay, kLongestSegment / 2) / 2));
  std::shift_left(us_per_byte_.begin(), us_per_byte_.end(), 1);
  us_per_byte_.back() = pace(delay);
  most_usual_ = std::max(pacer.period(), kLongestSegment / 2) - kSlack;
  // A link that widens brings pictures closer together, by more than the cap allows for jitter.
  if (before > kJitter) pacer.charge_time(before - std::clamp(steady_way(sent.bytes), kJitter, before));
}

// It is at most what a link that fits can add, or a link that is too slow would make its own queue usual.
Duration Transit::usual(size_t bytes) const {
  const auto us = static_cast<int64_t>(std::ranges::min(us_per_byte_) * static_cast<float>(bytes));
  return std::min<Duration>(Duration(us), most_usual_);
}

// Where TCP has seen a loss, the short windows count packets. Those of a narrow link are far enough apart.
Duration Transit::steady_way(size_t bytes) const {
  if (lossy_ && !hidden()) return 0us;
  return std::max<Duration>(usual(bytes), last_bytes_ < bytes * 5 / 4 ? service_ : Span());
}

// If a narrow link widens, the next picture would come too soon after the last. On the narrow one, its end
// waits longer than this anyway.
Duration Transit::least_way(size_t bytes) const {
  const Duration way = steady_way(bytes);
  return reporting_ && way > kJitter * 4 / 3 ? way - kJitter * 3 / 4 : 0us;
}

Duration Transit::slow_start(size_t bytes) const {
  return last_bytes_ > 0
             ? 0us
             : round_trip() * static_cast<int>(std::bit_width(bytes / Steering::kFirstFlightBytes));
}

std::optional<Duration> Transit::delay_of(size_t bytes) const {
  if (last_bytes_ == 0) return std::nullopt;
  return (Duration(last_delay_) + 1ms) * static_cast<int64_t>(bytes) / last_bytes_;
}

uint8_t Transit::report_every(Time now, Duration period, Time lost_at) const {
  if (!reporting_) return 0;
  // The report of a wait has to come before the next segment goes.
  const bool far = hidden() && round_trip_ + usual() + deadline::kReportAfter > period * 9 / 10;
  // A large picture needs chasers, and so reports, for as long as the path may lose another packet.
  const bool rough =
      last_bytes_ > Steering::kFirstFlightBytes && now < std::max(late_at_, lost_at) + kRoughFor;
  const bool narrow =
      std::max<Duration>(usual(), service_) > period / 4 || now < slow_at_ + kTroubleRemembered;
  return !measured_ || far || rough || narrow ? 1 : kRarely;
}

bool Transit::hidden() const {
  return reporting_ && (found_hidden_ || round_trip_ > hop_round_trip_ * 5 / 4 + kAtTheEnds);
}

bool Transit::overlapping() const {
  return sent_.size() > open_ + 1U && !sent_.back().acknowledged && !sent_[open_].asked;
}

Time Transit::overdue_at(const Sent& sent) const {
  return sent.at + (sent.asked ? round_trip_ : hop_round_trip_) + usual(sent.bytes) + kSlack;
}

Time Transit::report_due() const {
  return following() && sent_.back().asked ? overdue_at(sent_.back()) - kSlack : kNever;
}

bool Transit::has_room(size_t bytes, const Pacer& pacer) const {
  if (!following()) return true;
  // Where TCP sees the whole path, what is held up after an acknowledgement is more likely the report.
  const Time doubted_until = hidden() ? Time() : overdue_at(sent_[open_]) + pacer.period();
  const auto oldest = std::ranges::find_if(sent_.begin() + open_, sent_.end(), [&](const Sent& sent) {
    return !sent.acknowledged || looked_ > doubted_until;
  });
  if (oldest == sent_.end()) return true;
  const Duration most = std::max(kLongestSegment, round_trip() + pacer.period() + usual());
  if (oldest + 1 != sent_.end() && oldest->bytes + (written_ - oldest->end) + bytes > pacer.bytes_in(most))
    return false;
  return looked_ <= overdue_at(*oldest) || (repairing_ && missing_ <= pacer.bytes_in(kJitter));
}

}  // namespace duelcast
