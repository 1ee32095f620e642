#include "ingest/node/seat_desk.h"

#include "common/feeds/devices.h"

namespace duelcast::ingest {

SeatDesk::SeatDesk(Node& node, stage::FeedLines& lines, Found found, Known known)
    : node_(node), lines_(lines), found_(std::move(found)), known_(std::move(known)), outbox_(node) {
  node.on<seats::Notices>([this](NodeId from, const seats::Notices& notices) {
    for (const auto& item : notices.items) std::visit([&](const auto& notice) { take(from, notice); }, item);
    sweep_.set_by(node_.now() + seats::kRepeat);
  });
  warm_up_.set_in(seats::kRepeat * 3 / 2);
}

void SeatDesk::await(seats::Key key, const Devices& devices) {
  for (const NodeId desk : seats::all_desks_of(node_, key)) {
    outbox_.send(desk, seats::Remember{key, devices});
    outbox_.send(desk, seats::Await{key});
  }
}

void SeatDesk::take(NodeId /*from*/, const seats::Seated& seated) {
  Entry& entry = entries_[seated.key];
  if (!seated.asks_for.empty() && !entry.devices.encoders.empty())
    lines_.tell_of(seated.battle, seated.asks_for, entry.devices);
  if (!entry.battles.insert_or_assign(seated.battle, node_.now()).second) return;
  for (const auto& [node, asked] : entry.waiting) tell(node, seated.key, entry);
}

void SeatDesk::take(NodeId from, const seats::Await& await) {
  Entry& entry = entries_[await.key];
  entry.waiting[from] = node_.now();
  tell(from, await.key, entry);
}

void SeatDesk::take(NodeId /*from*/, const seats::Remember& remember) {
  Entry& entry = entries_[remember.key];
  const Devices before = entry.devices;
  devices::merge(entry.devices, remember.devices);
  devices::trim(entry.devices);
  entry.devices_told = node_.now();
  if (entry.devices == before) return;
  for (const auto& [node, asked] : entry.waiting) tell(node, remember.key, entry);
}

void SeatDesk::tell(NodeId node, seats::Key key, const Entry& entry) {
  if (warm_up_.pending()) return;
  outbox_.send(node, seats::Known{key, entry.devices});
  for (const auto& [battle, told] : entry.battles) outbox_.send(node, seats::Found{key, battle});
}

void SeatDesk::tell_all() {
  for (const auto& [key, entry] : entries_) {
    for (const auto& [node, asked] : entry.waiting) tell(node, key, entry);
  }
}

void SeatDesk::sweep() {
  const Time now = node_.now();
  const auto is_old = [now](const auto& notice) { return notice.second < now - 2 * seats::kRepeat; };
  absl::erase_if(entries_, [&](auto& keyed) {
    Entry& entry = keyed.second;
    absl::erase_if(entry.battles, is_old);
    absl::erase_if(entry.waiting, is_old);
    return entry.battles.empty() && entry.waiting.empty() && entry.devices_told < now - devices::kRemembered;
  });
  if (!entries_.empty()) sweep_.set_in(seats::kRepeat);
}

}  // namespace duelcast::ingest
