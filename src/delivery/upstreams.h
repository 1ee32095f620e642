#pragma once

#include "delivery/messages.h"
#include "model/deadlines.h"

namespace duelcast::delivery {

// What a node's streams share about the nodes above them: which of those answer, their clocks, and the budget
// for asking a second one.
class Upstreams : public Part {
 public:
  // Why a second upstream is wanted. A later reason may draw on more of the budget, so that streams which are
  // late for a long time, or often, leave enough for the death of a node.
  enum class Reason : uint8_t { still_late = 2, late = 3, silent = 4 };

  // A late stream looks this often. Its first look only pings.
  static constexpr Duration kLook = deadline::kLateUpstream / 2;
  // The longest that a refusal is remembered, and the least that a stream stays where it has moved.
  static constexpr Duration kSettle = 2s;
  // The least that a refusal is remembered.
  static constexpr Duration kRetry = 300ms;

  explicit Upstreams(Node& node);

  // Whether it has answered pings promptly since the last look. It is pinged again for the next.
  bool answers(NodeId peer);
  // Takes one ask from the budget, which grows with the number of `streams`.
  bool may_ask(Reason reason, size_t streams);
  // Notes that every mixer has refused a rendition. Returns how long not to ask for it again.
  Duration note_all_full();

  void on_peer_reset(NodeId peer) override { contacts_.erase(peer); }

  PeerClocks clocks{node_};
  uint64_t& moves;
  uint64_t& second_asks;

 private:
  struct Contact {
    // Of the ping that is out.
    Time pinged = kNever;
    Time answered;
    Time answering_since;
  };

  absl::flat_hash_map<NodeId, Contact> contacts_;
  // When the budget is whole again.
  Time repaid_at_;
  Time full_since_;
  Time last_full_;
  uint64_t& refused_;
};

}  // namespace duelcast::delivery
