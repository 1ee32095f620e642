// What a stream does while its awaited index is overdue.
//
// Every upstream has the same bytes, so lateness has one answer, whatever its cause: a *second* upstream
// stands by, which costs it only the cuts' headers. The stream moves once the second has had the missing cut
// for deadline::kLateUpstream. Only a node that answers pings is asked, so nothing moves when a whole role is
// gone or this node's own network stalls. At each look, the first row that fits says whether there is a race:
//
//   The upstream's link is unhealthy                   yes
//   This node is in doubt                              no
//   The upstream says that the segment is coming       no, for deadline::kUpstreamPatience at most
//   It answers no ping, or has just lost a race        yes
//   It is merely late                                  only for its scout, and on the node's budget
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
  void note_promise() { shared().promised = node_.now(); }
  bool promised() const;
  // Puts those last that were no better for the stream that has just won a race against the same upstream.
  void order(std::vector<NodeId>& candidates) const;

  // Returns who should stand by from now on, which may be `second` still, or nobody.
  NodeId look(Index awaited, NodeId second, const std::vector<NodeId>& candidates);
  void note_new_second() { second_has_ = kNever; }
  void note_second_gone() { asked_ = kNever; }
  void note_offer(Index awaited, const Head& offered);
  bool second_is_ahead() const;
  // The stream moves to `winner`, and had tried the others before.
  void note_win(NodeId winner, const std::vector<NodeId>& tried);

 private:
  enum class Cause : uint8_t { none, plain, scouting };

  Upstreams::Lateness& shared() const { return upstreams_.lateness(upstream_, rendition_); }
  Cause cause(Index awaited);
  NodeId first_that_answers(const std::vector<NodeId>& candidates);

  Node& node_;
  Upstreams& upstreams_;
  Rendition rendition_;
  NodeId upstream_;
  Time since_;
  bool pinged_ = false;
  // When the second was asked, and since when it has had the cut.
  Time asked_ = kNever;
  Time second_has_ = kNever;
};

}  // namespace duelcast::delivery
