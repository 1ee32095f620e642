#include "stage/hosts/seat_announcer.h"

namespace duelcast::stage {

void SeatAnnouncer::on_change(const Staged& staged) {
  const Battle& battle = staged.battle;
  if (battle.phase == Phase::ended || battle.spec.media.codec != CodecKind::h264) return;
  for (const Host& host : battle.hosts) {
    if (!host.seat || host.spec.room.empty()) continue;
    const seats::Key key = seats::key_of(host.spec.room, host.spec.id);
    for (const NodeId desk : seats::near_desks_of(node_, key))
      outbox_.send(desk, seats::Seated{key, battle.id});
  }
}

void SeatAnnouncer::on_cut(const Staged& staged) {
  const auto cuts = static_cast<Index>(std::max<int64_t>(1, seats::kRepeat / staged.period()));
  if (staged.battle.newest.value_or(0) % cuts == 0) on_change(staged);
}

}  // namespace duelcast::stage
