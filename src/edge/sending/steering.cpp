#include "edge/sending/steering.h"

#include <algorithm>
#include <utility>

#include "contracts/model/deadlines.h"

namespace duelcast {
namespace {

// Of one segment's packets. A radio link rarely loses so many at random.
constexpr uint32_t kFewestHeavyLosses = 3;
constexpr double kHeavyLossShare = 0.05;
constexpr int64_t kOftenIsOneIn = 250;
constexpr int64_t kLossesRemembered = 8;
constexpr int kPicturesToWearOff = 100;
constexpr uint32_t kWindowsRemembered = 4;
// Linux waits so long at least, unless later packets show the loss.
constexpr Duration kFirstResend = 200ms;
// The cap has room for about so much picture beside another.
constexpr Duration kCapsRoom = 300ms;

}  // namespace

bool Steering::Picture::rich() const {
  return plain_bytes * std::max(period, deadline::kLongestSegment / 2) / period > kFirstFlightBytes;
}

void Steering::look(Time now, const Flight& flight) {
  if (flight.resends > now_.resends) lost_at_ = now;
  const int64_t change =
      kOftenIsOneIn * static_cast<int32_t>(flight.resends - now_.resends) - (flight.packets - now_.packets);
  loss_credit_ = std::clamp<int64_t>(loss_credit_ + change, 0, kOftenIsOneIn * kLossesRemembered);
  now_ = {flight.resends, flight.packets};
  recovering_ = flight.recovering;
  window_ = flight.window;
}

void Steering::sent_segment(Time now, bool follows) {
  was_clean_ = now > lost_at_ + kTroubleRemembered;
  at_segment_ = now_;
  sent_at_ = follows ? kNever : now;
}

double Steering::loss_share() const {
  const uint32_t lost = lost_packets();
  return lost == 0 ? 0 : static_cast<double>(lost) / std::max(now_.packets - at_segment_.packets, lost);
}

std::optional<double> Steering::fresh_loss_share() const {
  return was_clean_ ? std::optional(loss_share()) : std::nullopt;
}

std::optional<Steering::Fate> Steering::take_fate(Time now) {
  if (sent_at_ > now - kFirstResend) return std::nullopt;
  const uint32_t packets = now_.packets - at_segment_.packets;
  return Fate{std::exchange(sent_at_, kNever), std::max(packets - std::min(packets, lost_packets()), 1U),
              lost_packets()};
}

Duration Steering::prepare(Socket& socket, const Picture& picture) {
  const bool restart = mean_window_ == 0 && needs_restart(picture);
  limit_speed(socket, picture, restart);
  if (restart && !socket.probe_speed()) mean_window_ = window_;
  paced_ |= restart;
  if (mean_window_ > 0) mean_window_ += window_ / kWindowsRemembered - mean_window_ / kWindowsRemembered;
  return least_sending_;
}

// Any loss may halve the window.
std::optional<size_t> Steering::safe_window(Time now) const {
  const bool lossy = mean_window_ > 0 && lost_at_ != Time() && now < lost_at_ + 3 * kTroubleRemembered;
  return lossy ? std::optional<size_t>(mean_window_ / 2) : std::nullopt;
}

// A BBR that has settled takes seconds to raise its speed. It can take one resent packet for the path's
// speed, and it stops a connection that is never idle for a round trip every 10 s.
bool Steering::needs_restart(const Picture& picture) const {
  // In the middle of a repair, it would keep the repair's small window.
  if (recovering_) return false;
  // A raised limit takes effect only with the next acknowledgement, or with a restart.
  if (picture.rising && least_sending_ > 0us) return true;
  if (!paced_) return has_lost() || (picture.rich() && picture.follows);
  return picture.rich() && (picture.rising || lost_at_ != Time() || picture.follows);
}

// A policer or a short queue drops much of a burst, which BBR does not heed. So heavy losses spread the next
// pictures out, and that wears off. It is kept as a time, so that it holds no higher rung back.
void Steering::limit_speed(Socket& socket, const Picture& picture, bool restart) {
  const Duration period = picture.period;
  const bool heavy = lost_packets() >= kFewestHeavyLosses && loss_share() > kHeavyLossShare;
  const Duration change =
      heavy ? from_seconds(loss_share() * to_seconds(period)) : -period / kPicturesToWearOff;
  spread_ = std::clamp(spread_ + change, 0us, period * 7 / 10);
  // A limit also applies to the bytes that wait for a repair.
  if (recovering_ && spread_ == 0us) return;
  const auto scaled = [&](Duration span) {
    return span * static_cast<int64_t>(picture.bytes) / static_cast<int64_t>(picture.plain_bytes);
  };
  // A large picture that follows another in flight takes long enough that they cannot arrive together.
  const Duration apart = picture.follows && picture.bytes > kFirstFlightBytes
                             ? std::min(scaled(period) - kCapsRoom, deadline::kJitter)
                             : 0us;
  // A fresh start may try half as much again as the path has carried.
  const Duration shown = restart ? std::min(picture.usual, period) * 2 / 3 : 0us;
  const Duration before = std::exchange(least_sending_, std::max({scaled(spread_), apart, shown}));
  if (least_sending_ > 0us) return socket.limit_speed(1s * picture.bytes / least_sending_);
  if (before > 0us) socket.limit_speed(UINT64_MAX);
}

}  // namespace duelcast
