// Carries moments from one node's monotonic clock to another's.
#pragma once

#include "node/node.h"

namespace duelcast {

// A past moment, as it travels: how old it was when the message was made, and the sender's clock then.
struct Aged {
  uint64_t age_us = 0;
  uint64_t sent_us = 0;

  static Aged of(Time moment, Time now) {
    return {static_cast<uint64_t>((now - std::min(moment, now)).count()),
            static_cast<uint64_t>(now.time_since_epoch().count())};
  }
};

// A message that waited in a cut link or at a frozen node is older than it says. Its wait shows against the
// quickest message of the same session.
class PeerClocks : public Part {
 public:
  using Part::Part;

  // The moment on this node's clock, for a message that has just come from `peer`.
  Time place(NodeId peer, const Aged& aged) {
    const Time now = node_.now();
    const Duration lead = now.time_since_epoch() - bounded(aged.sent_us);
    Quickest& quickest = quickest_.try_emplace(peer, Quickest{lead, now}).first->second;
    const Duration waited = lead - quickest.lead - (now - quickest.at) / kDrift;
    if (waited <= 0us) quickest = {lead, now};
    return now - std::max(waited, 0us) - bounded(aged.age_us);
  }

  // The peer may come back with another clock.
  void on_peer_reset(NodeId peer) override { quickest_.erase(peer); }

 private:
  // Two clocks differ in speed by less than one part in this many.
  static constexpr int kDrift = 1000;

  struct Quickest {
    // This node's clock on arrival, less the peer's on sending.
    Duration lead;
    Time at;
  };

  // So that no message can make the sums overflow.
  static Duration bounded(uint64_t us) { return Duration(std::min(us, uint64_t{1} << 60U)); }

  absl::flat_hash_map<NodeId, Quickest> quickest_;
};

}  // namespace duelcast
