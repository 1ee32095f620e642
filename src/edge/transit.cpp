#include "edge/transit.h"

#include <algorithm>
#include <utility>

#include "model/deadlines.h"

namespace duelcast {
namespace {

using deadline::kJitter;

// A path that loses more than one packet in so many is short of packets, not of signal.
constexpr uint32_t kChokedFrom = 16;

}  // namespace

void Transit::sent_segment(Time now, size_t bytes) {
  if ((last_.resends - resends_) * kChokedFrom > last_.packets - packets_) choked_at_ = now;
  resends_ = last_.resends;
  packets_ = last_.packets;

  bytes += following() ? std::exchange(behind_, 0) : last_.unsent;
  if (flying_.size() == flying_.capacity()) {
    bytes += flying_.back().bytes;
    missing_ -= std::min(missing_, flying_.back().bytes);
    flying_.pop_back();
  }
  flying_.push_back({now, static_cast<uint32_t>(bytes)});
  missing_ += bytes;
  looked_ = now;
}

size_t Transit::flying_bytes() const {
  size_t bytes = 0;
  for (const Sent& sent : flying_) bytes += sent.bytes;
  return bytes;
}

void Transit::look(Time now, const Flight& flight, Pacer& pacer) {
  if (flight.resends != last_.resends) lost_at_ = now;
  // Bytes have waited without a break from the last look until now, or until the last was acknowledged.
  const Time acknowledged = std::min(now, looked_ + flight.waited - last_.waited);
  last_ = flight;
  looked_ = now;
  if (!following()) return;

  size_t flying = flying_bytes();
  pacer.arrived_late(acknowledged - round_trip() - usual_, (repairing() ? missing_ : flying) + behind_,
                     flying + behind_);

  const size_t unacknowledged = flight.unsent - std::min<size_t>(flight.unsent, behind_);
  for (; following() && flying - flying_.front().bytes >= unacknowledged; flying_.erase(flying_.begin())) {
    const Sent& sent = flying_.front();
    flying -= last_bytes_ = sent.bytes;
    last_delay_ = std::max(acknowledged - sent.at - round_trip(), 0us);
    // A delay becomes usual only by degrees, and never through losses.
    usual_ = std::min(last_delay_, usual_ + (lost_at_ > sent.at ? 0us : kJitter / 2));
  }
  missing_ = unacknowledged - std::min(unacknowledged, flight.reordered);
  if (!following()) behind_ = 0;
}

bool Transit::has_room(size_t bytes, const Pacer& pacer) const {
  if (!following()) return true;
  if (overlapping() && flying_bytes() + bytes > pacer.bytes_in(deadline::kLongestSegment)) return false;
  const bool overdue = looked_ > flying_.front().at + round_trip() + usual_ + kJitter / 2;
  return !overdue || (repairing() && missing_ <= pacer.bytes_in(kJitter));
}

std::optional<Duration> Transit::delay_of(size_t bytes) const {
  if (last_bytes_ == 0) return std::nullopt;
  return (last_delay_ + 1ms) * static_cast<int64_t>(bytes) / last_bytes_;
}

}  // namespace duelcast
