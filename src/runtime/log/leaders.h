#pragma once

#include <map>

#include "runtime/log/room.h"
#include "runtime/node/node.h"

namespace duelcast {

// What one node knows of other cells: their epochs, and who leads each log. It watches a cell from the first
// question about it until there has been none for a few seconds. A new leader announces itself to the
// watchers, so nobody polls. One for each node.
class Leaders : public Part {
 public:
  // Whoever waits for news of a cell, or holds a subscription there, asks about it this often.
  static constexpr Duration kAskEvery = 1s;

  explicit Leaders(Node& node);

  // NodeId::none if no leader is known or its link is unhealthy. The log's epoch is not compared.
  NodeId leader(const LogId& log);
  // Whom to ask for committed state: the leader, or else a healthy member that is current.
  NodeId reader(const LogId& log);
  // By the word of the log's leader. Without a leader there is none.
  LogRoom room(const LogId& log);
  // The watch is so new that a member's first word may still be on its way.
  bool awaits_news(CellNumber cell);
  // An idle link counts as healthy. So this asks the cell's leaders if none has spoken `since`, and holds
  // until one has or their links have had the time to fail.
  bool confirming(CellNumber cell, Time since);
  // 0 until a member has told.
  Epoch epoch(CellNumber cell);
  // How many logs it has by its members' word, which a fleet file may contradict. 0 until a member has told.
  LogNumber logs(CellNumber cell);
  // The cell is listed, and the link to each member is healthy. No other node could then know more of it.
  bool hears_whole(CellNumber cell) const;
  // Members are in reach, and none has that epoch: the cell may have been founded anew.
  bool doubts_epoch(CellNumber cell);
  // These cells are watched without questions, so that their first use finds them known. It replaces the
  // last.
  void keep(std::vector<CellNumber> cells);
  // `changed` is called whenever one of the answers above may have changed for that cell.
  void listen(std::function<void(CellNumber)> changed);

  void on_peer_health(NodeId peer) override;
  void on_peer_reset(NodeId peer) override;
  void on_fleet_change() override;

 private:
  struct Source {
    bool subscribed = false;
    Epoch epoch = 0;
    // For each log, the term in which this member says it leads, or 0.
    std::vector<uint64_t> terms;
    std::vector<uint8_t> current;
    std::vector<LogRoom> room;
    Time heard = kLongAgo;

    bool knows_a_leader() const { return std::ranges::any_of(current, std::identity()); }
  };
  struct Watch {
    Epoch epoch = 0;
    LogNumber logs = 0;
    Time began;
    Time probed = kLongAgo;
    // Since the last renewal.
    bool asked = false;
    std::map<NodeId, Source> members;
  };

  Watch* watch(CellNumber cell);
  void subscribe(Watch& watch);
  void renew();
  // Runs `change` on what is known of a watched member, and tells the listeners.
  void update(NodeId member, const std::function<void(Watch&, Source&)>& change);

  std::map<CellNumber, Watch> watches_;
  std::vector<std::function<void(CellNumber)>> listeners_;
  std::vector<CellNumber> kept_;
  Timer renew_{node_, [this] { renew(); }};
};

}  // namespace duelcast
