#include "stage/hosts/seat_announcer.h"

#include "common/feeds/devices.h"

namespace duelcast::stage {

SeatAnnouncer::SeatAnnouncer(Node& node, const ShardState& state)
    : node_(node), state_(state), outbox_(node) {
  if (!state.books().past_devices.by_host.empty()) repeat_.set_soon();
}

void SeatAnnouncer::on_change(const Staged& staged) {
  const Battle& battle = staged.battle;
  if (battle.spec.media.codec != CodecKind::h264) return;
  if (battle.phase == Phase::ended) return repeat_.set_by(node_.now() + seats::kRepeat);
  for (size_t number = 0; number < battle.hosts.size(); ++number) {
    const Host& host = battle.hosts[number];
    if (!host.seat || host.spec.room.empty()) continue;
    const seats::Key key = seats::key_of(host.spec.room, host.spec.id);
    if (number < staged.devices.size())
      tell(key, seats::Remember{key, devices::for_other_battles(staged.devices[number].known)});
    const bool knows_only_an_app =
        number < staged.devices.size() && staged.devices[number].known.encoders.empty();
    tell(key, seats::Seated{key, battle.id, {}, knows_only_an_app ? host.spec.id : ""});
  }
}

void SeatAnnouncer::on_cut(const Staged& staged) {
  const auto cuts = static_cast<Index>(std::max<int64_t>(1, seats::kRepeat / staged.period()));
  if (staged.battle.newest.value_or(0) % cuts == 0) on_change(staged);
}

void SeatAnnouncer::tell(seats::Key key, const seats::Notices::Item& notice) {
  for (const NodeId desk : seats::near_desks_of(node_, key)) outbox_.send(desk, notice);
}

void SeatAnnouncer::tell_past_devices() {
  constexpr size_t kToldInATurn = 200;
  const WallMs now = node_.world().wall_ms();
  const seats::Key from = std::exchange(next_key_, 0);
  size_t told = 0;
  for (const auto& [key, kept] : state_.books().past_devices.by_host) {
    if (kept.end() <= now) continue;
    repeat_.set_by(node_.now() + seats::kRepeat);
    if (kept.until <= now) {
      if (key < from) continue;
      if (++told == kToldInATurn + 1) next_key_ = key;
      if (told > kToldInATurn) continue;
    }
    tell(key, seats::Remember{key, kept.devices});
  }
}

}  // namespace duelcast::stage
