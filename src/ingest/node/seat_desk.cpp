#include "ingest/node/seat_desk.h"

namespace duelcast::ingest {

SeatDesk::SeatDesk(Node& node, Found found, Rival rival)
    : node_(node), found_(std::move(found)), rival_(std::move(rival)), outbox_(node), sweep_(node, [this] {
        sweep();
      }) {
  node.on<seats::Notices>([this](NodeId from, const seats::Notices& notices) {
    for (const auto& item : notices.items) std::visit([&](const auto& notice) { take(from, notice); }, item);
    sweep_.set_by(node_.now() + seats::kRepeat);
  });
}

void SeatDesk::await(seats::Key key, Time connected) {
  const auto age_ms = static_cast<uint64_t>((node_.now() - connected) / 1ms);
  for (const NodeId desk : seats::all_desks_of(node_, key)) outbox_.send(desk, seats::Await{key, age_ms});
}

void SeatDesk::announce(seats::Key key) {
  for (const NodeId desk : seats::all_desks_of(node_, key)) outbox_.send(desk, seats::Seated{key, {}});
}

void SeatDesk::take(NodeId from, const seats::Seated& seated) {
  Entry& entry = entries_[seated.key];
  entry.battles[seated.battle] = node_.now();
  for (const auto& [node, asked] : entry.waiting) outbox_.send(node, seats::Found{seated.key, seated.battle});
  // A node that announces a key must hear when another has a sender with it.
  if (seated.battle == BattleId{}) entry.waiting[from] = node_.now();
}

void SeatDesk::take(NodeId from, const seats::Await& await) {
  Entry& entry = entries_[await.key];
  entry.waiting[from] = node_.now();
  for (const auto& [node, asked] : entry.waiting) {
    if (node != from) outbox_.send(node, seats::Rival{await.key, await.age_ms});
  }
  for (const auto& [battle, told] : entry.battles) outbox_.send(from, seats::Found{await.key, battle});
}

void SeatDesk::sweep() {
  const auto is_old = [old = node_.now() - 2 * seats::kRepeat](const auto& notice) {
    return notice.second < old;
  };
  absl::erase_if(entries_, [&](auto& keyed) {
    Entry& entry = keyed.second;
    absl::erase_if(entry.battles, is_old);
    absl::erase_if(entry.waiting, is_old);
    return entry.battles.empty() && entry.waiting.empty();
  });
  if (!entries_.empty()) sweep_.set_in(seats::kRepeat);
}

}  // namespace duelcast::ingest
