#include "edge/transit.h"

#include <algorithm>
#include <utility>

#include "contracts/model/deadlines.h"

namespace duelcast {
namespace {

using deadline::kJitter;

// Of one segment's packets. A radio link rarely loses so many at random.
constexpr uint32_t kFewestHeavyLosses = 3;
constexpr double kHeavyLossShare = 0.05;
constexpr int kPicturesToWearOff = 100;

}  // namespace

void Transit::sent_segment(Time now, size_t bytes, bool picture) {
  was_clean_ = now > lost_at_ + kTroubleRemembered;
  resends_ = last_.resends;
  packets_ = last_.packets;

  bytes += following() ? std::exchange(behind_, 0) : last_.unsent;
  if (flying_.size() == flying_.capacity()) {
    bytes += flying_.back().bytes;
    missing_ -= std::min(missing_, flying_.back().bytes);
    flying_.pop_back();
  }
  flying_.push_back({now, static_cast<uint32_t>(bytes), picture});
  missing_ += bytes;
  looked_ = now;
}

double Transit::loss_share() const {
  const uint32_t lost = lost_packets();
  return lost == 0 ? 0 : static_cast<double>(lost) / std::max(last_.packets - packets_, lost);
}

std::optional<double> Transit::fresh_loss_share() const {
  return was_clean_ ? std::optional(loss_share()) : std::nullopt;
}

// TCP holds packets back for a while after a loss. Large segments may never be free of losses for that long.
bool Transit::disturbed(const Sent& sent) const {
  return lost_at_ > sent.at - (sent.bytes > kFirstFlightBytes ? 0us : kTroubleRemembered);
}

bool Transit::repairing() const {
  const Sent& oldest = flying_.front();
  return oldest.bytes > kFirstFlightBytes && (last_.reordered > 0 || lost_at_ > oldest.at);
}

size_t Transit::flying_bytes() const {
  size_t bytes = 0;
  for (const Sent& sent : flying_) bytes += sent.bytes;
  return bytes;
}

void Transit::look(Time now, const Flight& flight, Pacer& pacer) {
  if (flight.resends > last_.resends) lost_at_ = now;
  // Bytes have waited without a break from the last look until now, or until the last was acknowledged.
  const Time acknowledged = std::min(now, looked_ + flight.waited - last_.waited);
  last_ = flight;
  looked_ = now;
  if (!following()) return;

  size_t flying = flying_bytes();
  // Late and lost acknowledgements are in the usual delay too, and a small segment's may be nothing else.
  const Sent& oldest = flying_.front();
  Duration allowed = disturbed(oldest) ? usual() - kJitter / 3 : usual();
  if (oldest.bytes <= kFirstFlightBytes && lost_at_ > oldest.at) allowed = 0us;
  pacer.arrived_late(acknowledged - round_trip() - allowed, (repairing() ? missing_ : flying) + behind_,
                     flying + behind_);

  const size_t unacknowledged = flight.unsent - std::min<size_t>(flight.unsent, behind_);
  for (; following() && flying - flying_.front().bytes >= unacknowledged; flying_.erase(flying_.begin())) {
    const Sent& sent = flying_.front();
    last_delay_ = std::max(acknowledged - sent.at - round_trip(), 0us);
    // After a stall the player runs that much later. Pictures that waited in its buffer would delay a switch,
    // so they wait here. On a long path, acknowledgements tell less exactly whether it stalled. A bridge
    // empties the buffer anyway.
    if (const Duration stall = last_delay_ - usual();
        stall > deadline::kPlayerBuffer + round_trip() && lost_at_ > sent.at && flying_.back().picture)
      pacer.space_from(sent.at + stall - deadline::kPlayerBuffer / 2 - round_trip() / 2, flying_.size() - 1);
    if (sent.picture) learn_delay(sent, pacer.period());
    flying -= last_bytes_ = sent.bytes;
  }
  missing_ = unacknowledged - std::min(unacknowledged, flight.reordered);
  if (!following()) behind_ = 0;
}

// A delay never becomes usual through losses, nor beyond what a link that fits can add, or a link that is too
// slow would make its own queue usual. Half of the first is enough to begin with.
void Transit::learn_delay(const Sent& sent, Duration period) {
  if (disturbed(sent) && last_delay_ > usual()) return;
  const Duration delay = std::min(last_delay_, std::max(period, deadline::kLongestSegment / 2) - kJitter / 2);
  if (last_bytes_ == 0) delays_.fill(std::min(last_delay_ / 2, delay));
  std::shift_left(delays_.begin(), delays_.end(), 1);
  delays_.back() = delay;
}

bool Transit::has_room(size_t bytes, const Pacer& pacer) const {
  if (!following()) return true;
  if (overlapping() && flying_bytes() + bytes > pacer.bytes_in(deadline::kLongestSegment)) return false;
  const bool overdue = looked_ > flying_.front().at + round_trip() + usual() + kJitter / 2;
  return !overdue || (repairing() && missing_ <= pacer.bytes_in(kJitter));
}

// A BBR that has settled takes seconds to raise its speed. It can take one resent packet for the path's
// speed, and it stops a connection that is never idle for a round trip every 10 s.
bool Transit::needs_restart(size_t bytes, bool rising) const {
  // In the middle of a repair, it would keep the repair's small window.
  if (last_.recovering) return false;
  // A raised limit takes effect only with the next acknowledgement, or with a restart.
  if (rising && least_sending_ > 0us) return true;
  return bytes > kFirstFlightBytes && (rising || needs_trailers(bytes) || following());
}

// A policer or a short queue drops much of a burst, which BBR does not heed. So heavy losses spread the next
// pictures out, and that wears off. It is kept as a time, so that it holds no higher rung back.
std::optional<uint64_t> Transit::new_speed_limit(size_t bytes, Duration period, bool restart) {
  const bool heavy = lost_packets() >= kFewestHeavyLosses && loss_share() > kHeavyLossShare;
  const Duration change =
      heavy ? from_seconds(loss_share() * to_seconds(period)) : -period / kPicturesToWearOff;
  spread_ = std::clamp(spread_ + change, 0us, period * 7 / 10);
  // A limit also applies to the bytes that wait for a repair.
  if (last_.recovering && spread_ == 0us) return std::nullopt;
  // A large picture that follows another in flight takes long enough that they cannot arrive together.
  const bool follows = following() && bytes > kFirstFlightBytes;
  // A fresh start may try half as much again as the path has carried.
  const Duration shown = restart ? std::min(usual(), period) * 2 / 3 : 0us;
  const Duration before = std::exchange(least_sending_, std::max({spread_, follows ? kJitter : 0us, shown}));
  if (least_sending_ > 0us) return 1s * bytes / least_sending_;
  return before > 0us ? std::optional(UINT64_MAX) : std::nullopt;
}

std::optional<Duration> Transit::delay_of(size_t bytes) const {
  if (last_bytes_ == 0) return std::nullopt;
  // A picture that took about as long as the edge gave it shows no limit of the path's.
  const Duration own = last_delay_ < least_sending_ * 5 / 4 ? std::min(last_delay_, least_sending_) : 0us;
  return (last_delay_ - own + 1ms) * static_cast<int64_t>(bytes) / last_bytes_;
}

}  // namespace duelcast
