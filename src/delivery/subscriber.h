#pragma once

#include <set>

#include "delivery/stream.h"

namespace duelcast::delivery {

// Fills an edge's or a relay's streams from the tier above. Each stream has one subscription. Any upstream
// has the same bytes, so it moves to the next choice whenever the present one refuses, fails or is late.
class Subscriber : public Part {
 public:
  // Over how many edges a battle is spread, as far as this node can tell.
  using Width = std::function<size_t(const BattleId&)>;

  explicit Subscriber(
      Node& node, Width width = [](const BattleId& /*battle*/) { return 1; });

  Streams& streams() { return streams_; }

  void on_peer_health(NodeId peer) override;
  void on_peer_reset(NodeId peer) override;
  void on_fleet_change() override;

 private:
  class RemoteStream;
  struct Contact {
    Time heard;
    Time pinged;
  };

  template <class Message>
  void route();
  void leave(NodeId peer, bool subscribed);
  void leave_silent();

  void hear(NodeId peer);
  // Whether the trouble is this node's own, as several upstreams were pinged and none at all is heard.
  bool deaf() const;
  // Returns the time of the ping, which may have gone a moment ago.
  Time ping(NodeId peer);
  // Notes that every mixer has refused a rendition. Returns how long not to ask for it again.
  Duration note_all_full();

  Width width_;
  PeerClocks clocks_{node_};
  Time heard_;
  // The upstreams that were pinged since then.
  size_t unanswered_ = 0;
  // When they became enough to count as deaf.
  Time witnessed_;
  // After a deaf spell, the other upstreams get a moment to be heard too.
  Time excused_until_;
  Time full_since_;
  Time last_full_;
  absl::flat_hash_map<NodeId, Contact> contacts_;
  // Links that failed in a deaf spell. Their streams move after it, unless they are back.
  std::set<NodeId> silent_;
  Timer leave_silent_{node_, [this] { leave_silent(); }};
  uint64_t& moves_;
  Streams streams_;
};

}  // namespace duelcast::delivery
