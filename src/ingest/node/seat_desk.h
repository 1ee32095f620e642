#pragma once

#include "common/feeds/feed_line.h"
#include "common/feeds/seats.h"

namespace duelcast::ingest {

// An ingest node's two parts in finding hosts' battles: it is the desk of some hosts, and it asks the desks
// of those who send here. See common/feeds/seats.h.
class SeatDesk {
 public:
  using Found = std::function<void(seats::Key, const BattleId&)>;
  using Known = std::function<void(seats::Key, const Devices&)>;

  SeatDesk(Node& node, stage::FeedLines& lines, Found found, Known known);

  // To be repeated for as long as the host sends here. `devices` are those that her sender knows of.
  void await(seats::Key key, const Devices& devices);

 private:
  // With the time of each one's last notice.
  struct Entry {
    absl::btree_map<BattleId, Time> battles;
    absl::btree_map<NodeId, Time> waiting;
    Devices devices;
    Time devices_told = kLongAgo;
  };

  void take(NodeId from, const seats::Seated& seated);
  void take(NodeId from, const seats::Await& await);
  void take(NodeId from, const seats::Remember& remember);
  void take(NodeId /*from*/, const seats::Found& found) { found_(found.key, found.battle); }
  void take(NodeId /*from*/, const seats::Known& known) { known_(known.key, known.devices); }
  void take(NodeId /*from*/, const seats::Rival& /*rival*/) {}
  void tell(NodeId node, seats::Key key, const Entry& entry);
  void tell_all();
  void sweep();

  Node& node_;
  stage::FeedLines& lines_;
  Found found_;
  Known known_;
  stage::Outbox<seats::Notices> outbox_;
  absl::btree_map<seats::Key, Entry> entries_;
  // A desk that has just started tells nothing until every shard has had its turn to tell of hosts' devices.
  Timer warm_up_{node_, [this] { tell_all(); }};
  Timer sweep_{node_, [this] { sweep(); }};
};

}  // namespace duelcast::ingest
