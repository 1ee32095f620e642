#include "common/clocks/platform_clock.h"

#include "contracts/messages/basics.h"
#include "contracts/placement/homes.h"

namespace duelcast {
namespace {

constexpr Duration kTellEvery = 1s;
// A machine's crystal gains at most one part in so many.
constexpr int kGainsOneIn = 10'000;
// The platform's machines may be so far apart, as is allowed for `nbf` too.
constexpr Duration kApart = 1min;

struct Told {
  WallMs read_ms = 0;
  int64_t age_ms = 0;
};

struct PlatformTime {
  static constexpr uint16_t kType = 508 | kNotice;
  Told stated;
  Told signed_at;
  uint32_t witness_for_ms = 0;
};

}  // namespace

PlatformClock::PlatformClock(Node& node) : node_(node) {
  node.on<PlatformTime>([this](NodeId /*from*/, PlatformTime told) {
    take(stated_, {told.stated.read_ms, node_.now() - 1ms * told.stated.age_ms});
    take(signed_, {told.signed_at.read_ms, node_.now() - 1ms * told.signed_at.age_ms});
    // This node's own word comes back a little later, and must not prolong itself.
    const Time until = node_.now() + 1ms * told.witness_for_ms;
    if (until > witness_until_ + kSlack) witness_until_ = until;
    if (!tell_.pending()) tell_.set_soon();
  });
}

void PlatformClock::hear(WallMs wall_ms) {
  take(stated_, {wall_ms, node_.now()});
  witness_until_ = node_.now() + kKept;
  if (!tell_.pending()) tell_.set_soon();
}

std::optional<WallMs> PlatformClock::now() const {
  if (node_.now() >= witness_until_) return std::nullopt;
  const WallMs stated = least_by(stated_);
  const WallMs reached = std::max(least_by(signed_), node_.world().synchronized_ms().value_or(0));
  return reached > stated + kApart / 1ms ? std::nullopt : std::optional(std::max(stated, reached));
}

// An old reading still vouches for this machine's clock, but one that was wrongly ahead of that passes.
WallMs PlatformClock::least_by(Reading reading) const {
  const Duration age = node_.now() - reading.at;
  const WallMs least = reading.ms + (age - age / kGainsOneIn) / 1ms;
  return age < kKept ? least : std::min(least, node_.world().wall_ms());
}

void PlatformClock::take(Reading& furthest, Reading reading) const {
  // An old one gives way to a new one of the same second.
  const bool renews = reading.at >= furthest.at + kKept;
  if (least_by(reading) + (renews ? 1000 : 0) > least_by(furthest)) furthest = reading;
}

void PlatformClock::tell() {
  const Time now = node_.now();
  if (now >= witness_until_ || node_.fleet().homes().machines().size() > 2) return;
  tell_.set_in(kTellEvery);
  const PlatformTime told{{stated_.ms, (now - stated_.at) / 1ms},
                          {signed_.ms, (now - signed_.at) / 1ms},
                          static_cast<uint32_t>((witness_until_ - now) / 1ms)};
  for (const NodeId edge : node_.fleet().with_role(Role::edge)) {
    if (edge != node_.id() && node_.healthy(edge)) node_.send(edge, told);
  }
}

}  // namespace duelcast
