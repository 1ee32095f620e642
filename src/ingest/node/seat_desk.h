#pragma once

#include "common/feeds/seats.h"

namespace duelcast::ingest {

// An ingest node's two parts in finding hosts' battles: it is the desk of some hosts, and it asks the desks
// of those who send here. See common/feeds/seats.h.
class SeatDesk {
 public:
  using Found = std::function<void(seats::Key, const BattleId&)>;

  // Another node has a sender of that host, which connected then.
  using Rival = std::function<void(seats::Key, Time connected)>;

  SeatDesk(Node& node, Found found, Rival rival);

  // To be repeated for as long as the host sends here.
  void await(seats::Key key, Time connected);
  // While this is repeated, those who await the key find it, with no battle.
  void announce(seats::Key key);

 private:
  // With the time of each one's last notice.
  struct Entry {
    absl::btree_map<BattleId, Time> battles;
    absl::btree_map<NodeId, Time> waiting;
  };

  void take(NodeId from, const seats::Seated& seated);
  void take(NodeId from, const seats::Await& await);
  void take(NodeId /*from*/, const seats::Found& found) { found_(found.key, found.battle); }
  void take(NodeId /*from*/, const seats::Rival& rival) {
    rival_(rival.key, node_.now() - 1ms * static_cast<int64_t>(rival.age_ms));
  }
  void sweep();

  Node& node_;
  Found found_;
  Rival rival_;
  stage::Outbox<seats::Notices> outbox_;
  absl::flat_hash_map<seats::Key, Entry> entries_;
  Timer sweep_;
};

}  // namespace duelcast::ingest
