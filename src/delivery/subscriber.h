#pragma once

#include "delivery/stream.h"
#include "delivery/upstreams.h"

namespace duelcast::delivery {

// Fills an edge's or a relay's streams from the tier above.
class Subscriber : public Part {
 public:
  // Over how many edges a battle is spread, as far as this node can tell.
  using Width = std::function<size_t(const BattleId&)>;

  explicit Subscriber(
      Node& node, Width width = [](const BattleId& /*battle*/) { return 1; });

  Streams& streams() { return streams_; }

  void on_peer_reset(NodeId peer) override;
  void on_fleet_change() override;

 private:
  template <class Message>
  void route();
  std::vector<NodeId> choices_for(const Rendition& rendition) const;

  Width width_;
  Upstreams upstreams_;
  Streams streams_;
};

}  // namespace duelcast::delivery
