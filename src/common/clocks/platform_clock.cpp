#include "common/clocks/platform_clock.h"

#include "contracts/messages/basics.h"
#include "contracts/placement/homes.h"

namespace duelcast {
namespace {

constexpr Duration kTellEvery = 1s;

struct PlatformTime {
  static constexpr uint16_t kType = 508 | kNotice;
  WallMs read_ms = 0;
  uint32_t age_ms = 0;
};

}  // namespace

PlatformClock::PlatformClock(Node& node) : node_(node) {
  node.on<PlatformTime>([this](NodeId /*from*/, PlatformTime told) {
    const Time read_at = node_.now() - 1ms * told.age_ms;
    if (read_at_ && read_at <= *read_at_) return;
    read_ms_ = told.read_ms;
    read_at_ = read_at;
    tell_.cancel();
  });
}

void PlatformClock::hear(WallMs wall_ms) {
  // A call may have been held up for any time, so only a later reading overrules another.
  if (const std::optional<WallMs> known = now(); known && wall_ms + kSlack / 1ms <= *known) return;
  read_ms_ = wall_ms;
  read_at_ = node_.now();
  if (!tell_.pending()) tell_.set_soon();
}

std::optional<WallMs> PlatformClock::now() const {
  if (!read_at_ || node_.now() >= *read_at_ + kKept) return std::nullopt;
  return read_ms_ + (node_.now() - *read_at_) / 1ms;
}

void PlatformClock::tell() {
  const std::optional<WallMs> time = now();
  if (!time || node_.fleet().homes().machines().size() > 2) return;
  tell_.set_in(kTellEvery);
  for (const NodeId edge : node_.fleet().with_role(Role::edge)) {
    if (edge != node_.id() && node_.healthy(edge))
      node_.send(edge, PlatformTime{read_ms_, static_cast<uint32_t>(*time - read_ms_)});
  }
}

}  // namespace duelcast
