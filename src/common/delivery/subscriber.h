#pragma once

#include "common/delivery/crossings.h"
#include "common/delivery/stream.h"
#include "common/delivery/upstreams.h"

namespace duelcast::delivery {

// Fills an edge's or a relay's streams from the tier above.
class Subscriber : public Part {
 public:
  explicit Subscriber(Node& node);

  Streams& streams() { return streams_; }
  const Upstreams& upstreams() const { return upstreams_; }

  void on_peer_reset(NodeId peer) override;
  void on_fleet_change() override;

 private:
  template <class Message>
  void route();
  std::vector<NodeId> choices_for(const Rendition& rendition) const;

  Upstreams upstreams_;
  Streams streams_;
  Crossings crossings_{node_};
};

}  // namespace duelcast::delivery
