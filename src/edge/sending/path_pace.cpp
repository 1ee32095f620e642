#include "edge/sending/path_pace.h"

#include <algorithm>
#include <utility>

#include "contracts/model/deadlines.h"
#include "contracts/model/media.h"

namespace duelcast {
namespace {

// One hiccup then delays several pictures.
bool is_short(Duration period) { return period < deadline::kLongestSegment / 2; }

Duration with_time_to_spare(Duration period) { return period * 4 / 5; }

Duration scaled(Duration span, size_t to_bytes, uint32_t from_bytes) {
  return span * static_cast<int64_t>(to_bytes) / from_bytes;
}

}  // namespace

void PathPace::learn(const Arrival& picture, Duration period) {
  const auto& [sent, delay, paced, bytes, disturbed, plain_bytes, guarded] = picture;
  learn_service(picture, period);
  last_plain_bytes_ = plain_bytes;
  last_sent_ = sent;
  // A picture that took about as long as the edge gave it shows no limit of the path's.
  last_delay_ = std::clamp<Duration>(delay < paced * 5 / 4 ? delay - paced : delay, 0us, Span::max());
  if (bytes >= largest_bytes_ * 15 / 16 || sent > largest_sent_ + Media::kGroupMs * 1ms - period / 2) {
    largest_sent_ = sent;
    largest_bytes_ = bytes;
    largest_delay_ = last_delay_;
  }
  const bool first = std::exchange(last_bytes_, bytes) == 0;
  if (guarded || (disturbed && delay > usual(bytes))) return;
  // It has only shared the hiccup of the one before.
  if (own_[0] < delay / 4) return;

  const auto pace = [&](Duration span) {
    return static_cast<float>(span.count()) / static_cast<float>(picture.bytes);
  };
  const Duration fitting = std::max(period, deadline::kLongestSegment / 2);
  // Half of the first is enough to begin with.
  if (first) us_per_byte_.fill(pace(std::min(delay, period) / 2));
  const int places = is_short(period) ? 1 : period < deadline::kLongestSegment ? 2 : 4;
  std::fill(std::shift_left(us_per_byte_.begin(), us_per_byte_.end(), places), us_per_byte_.end(),
            pace(delay));
  // No link that fits adds more, and one that is too slow would make its own queue usual.
  most_usual_ = fitting - deadline::kJitter / 2;
}

void PathPace::learn_service(const Arrival& picture, Duration period) {
  const Time arrival = picture.sent + picture.delay;
  const Time began = std::max(picture.sent, std::exchange(last_arrival_, arrival));
  std::shift_right(own_.begin(), own_.end(), 1);
  own_[0] = std::clamp<Duration>(arrival - began, 0us, Span::max());
  service_ = smaller(picture.plain_bytes, last_plain_bytes_)
                 ? 0us
                 : std::min<Duration>({own_[0], own_[1], own_[is_short(period) ? 2 : 1], period});
  too_slow_ = service_ > period * 95 / 100;
}

// A smaller size after a picture that was too slow is meant for that pace.
void PathPace::expect(size_t plain_bytes) {
  if (own_[0] >= most_usual_ && smaller(plain_bytes, last_plain_bytes_))
    us_per_byte_.fill(us_per_byte_.back());
}

void PathPace::limit_window(std::optional<size_t> bytes, Duration round_trip, Duration period) {
  const Duration trip = std::max<Duration>(round_trip, 1ms);
  most_bytes_ = bytes ? std::min<uint64_t>((trip + with_time_to_spare(period)) * *bytes / trip, UINT32_MAX)
                      : UINT32_MAX;
}

bool PathPace::fits(size_t bytes, Duration period) const {
  return bytes <= most_bytes_ && delay_of(bytes).value_or(period) <= with_time_to_spare(period) &&
         scaled(largest_delay_, bytes, largest_bytes_) <= with_time_to_spare(period);
}

bool PathPace::surely_carries(size_t bytes, size_t plain_bytes, Duration understated, Duration period) const {
  return !smaller(last_plain_bytes_, plain_bytes) &&
         scaled(last_delay_ + understated, bytes, last_bytes_) <= period;
}

Duration PathPace::usual(size_t bytes) const {
  const auto us = static_cast<int64_t>(std::ranges::min(us_per_byte_) * static_cast<float>(bytes));
  return std::min<Duration>(Duration(us), most_usual_);
}

Duration PathPace::steady(size_t bytes) const {
  return std::max<Duration>(usual(bytes), smaller(bytes, last_bytes_) ? Span() : service_);
}

std::optional<Duration> PathPace::delay_of(size_t bytes) const {
  if (last_bytes_ == 0) return std::nullopt;
  return scaled(last_delay_ + 1ms, bytes, last_bytes_);
}

bool PathPace::even() const {
  const auto [least, most] = std::ranges::minmax(own_);
  return most - least <= least / 8 + 20ms;
}

Time PathPace::free_at(size_t bytes) const {
  return too_slow_ ? last_arrival_ + scaled(service_, bytes, last_bytes_) : Time();
}

}  // namespace duelcast
