#pragma once

#include <map>

#include "node/node.h"

namespace duelcast {

// What one node knows of other cells: their epochs, and who leads each log. It starts to watch a cell at the
// first question about it, and a new leader announces itself, so nobody polls. One for each node.
class Leaders : public Part {
 public:
  explicit Leaders(Node& node);

  // NodeId::none if no leader is known or its link is unhealthy. The log's epoch is not compared.
  NodeId leader(const LogId& log);
  // Whom to ask for committed state: the leader, or else a healthy member that is current.
  NodeId reader(const LogId& log);
  // 0 until a member has told.
  Epoch epoch(CellNumber cell);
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
  };
  struct Watch {
    Epoch epoch = 0;
    std::map<NodeId, Source> members;
  };

  Watch* watch(CellNumber cell);
  void subscribe(Watch& watch);
  // Runs `change` on what is known of a watched member, and tells the listeners.
  void update(NodeId member, const std::function<void(Source&)>& change);

  std::map<CellNumber, Watch> watches_;
  std::vector<std::function<void(CellNumber)>> listeners_;
};

}  // namespace duelcast
