// What a stream does while its awaited index is overdue.
//
// Every upstream has the same bytes, so lateness has one answer, whatever its cause: a *second* upstream
// stands by, which costs it only the cuts' headers. The stream moves once the second has had the missing cut
// for deadline::kLateUpstream. Only a node that answers pings is asked, so nothing moves when a whole role is
// gone or this node's own network stalls. At each look, the first row that fits says whether there is a race:
//
//   The upstream's link is unhealthy                Yes
//   This node is in doubt                           No
//   The upstream says that the segment is coming    No. A mixer or a slow relay gets 1 s at most
//   It is slow: at work still, or late to answer    While over half of the node's budget is left
//   It answers no ping, or has just lost a race     Yes
//   It answers, and lacks the segment               Only for one scout, on the budget. A win refills that
//
// Neither a promise nor the budget may cost a picture. Once that is growing old at a slow upstream, a node
// with CPU to spare is asked to *rescue* it, and takes the stream over if it has the cut.
#pragma once

#include "common/delivery/stream.h"
#include "common/delivery/upstreams.h"

namespace duelcast::delivery {

class Race {
 public:
  // So many other choices are pinged for a late upstream. For a failed one, all are if those are silent too.
  static constexpr size_t kReach = 2;

  Race(Node& node, Upstreams& upstreams, const Rendition& rendition, NodeId upstream);
  Race(const Race&) = delete;
  Race& operator=(const Race&) = delete;
  ~Race();

  // Whether it has lasted for longer than any upstream is waited for.
  bool long_lasting() const { return node_.now() >= since_ + deadline::kUpstreamPatience; }
  // Its first pings have had no time to be answered.
  bool just_begun() const { return node_.now() < since_ + deadline::kLook + distance(); }
  bool promised() const;
  // Puts those last that were no better for the stream that has just won a race against the same upstream.
  void order(std::vector<NodeId>& candidates) const;

  // Returns who should stand by from now on, which may be `second` still, or nobody. A `fresh` stream has
  // had no answer yet.
  NodeId look(Index awaited, NodeId second, const std::vector<NodeId>& candidates, bool fresh);
  // Who should be asked to rescue a picture that was cut about then, if anybody. It may be `second`.
  NodeId rescuer(Time cut_at, NodeId second, std::vector<NodeId> candidates);
  void note_new_second() { second_has_ = kNever; }
  void note_second_gone() {
    asked_ = kNever;
    rescuing_ = false;
  }
  void note_offer(Index awaited, const Head& offered);
  bool second_is_ahead() const;
  // Each step of a race for another region's battle would cost a round trip to there. So the stream moves at
  // once if its upstream has failed, or is near and mute while the other is its way across.
  bool is_forfeit_to(NodeId other) const;
  // The stream moves to `winner`, and had tried the others before.
  void note_win(NodeId winner, const std::vector<NodeId>& tried);

 private:
  enum class Cause : uint8_t { none, plain, scouting, slowness };

  Upstreams::Lateness& shared() const { return upstreams_.lateness(upstream_, rendition_); }
  Duration distance() const { return node_.hearing().distance(upstream_); }
  Cause cause(Index awaited);
  bool at_risk(Time cut_at) const;
  bool scouts();
  bool pay(Cause cause, size_t standbys);
  NodeId first_that_answers(const std::vector<NodeId>& candidates);

  Node& node_;
  Upstreams& upstreams_;
  Rendition rendition_;
  NodeId upstream_;
  Time since_;
  bool pinged_ = false;
  bool for_slowness_ = false;
  bool rescuing_ = false;
  // When the second was asked, and since when it has had the cut.
  Time asked_ = kNever;
  Time second_has_ = kNever;
};

}  // namespace duelcast::delivery
