#pragma once

#include <absl/container/btree_map.h>

#include "common/votes/call_post.h"

namespace duelcast {

// The marks of the nodes that watch one battle at a stage or a relay.
//
// A watcher with a stake is *lost* when it leaves calls unanswered or has restarted. One that moves to
// another parent is called a while longer, and one whose link is silent is called through other nodes. So
// neither a move nor a broken link loses anything. Nor does a stall at either end, since what clients have
// sent lies in the sockets meanwhile. That shows only in the watcher's next mark, which takes the loss back.
class RollCall {
 public:
  RollCall(Node& node, CallPost& post) : node_(node), post_(post) {}

  // Passes a call on. `lost` is when a watcher's session last ended, which counts until its marks say more.
  // The `sought` are edges that may have voters although they watch nowhere.
  void call(const calls::Call& call, std::span<const NodeId> watchers, Time lost,
            std::span<const NodeId> sought = {});
  // The next call is the first of another close.
  void begin_anew();
  // If this node has just stood still, its watchers had other parents by `moved`.
  void take(const CallPost::Address& from, const calls::Mark& mark, Time moved = kNever);

  const calls::Call& last_call() const { return call_; }
  Time called() const { return called_; }
  bool calls(NodeId node) const;
  // Adds the nodes whose marks show a stake, and sorts them all. It drops those that show none while screens
  // may still show time.
  void add_stakes(std::vector<NodeId>& nodes) const;
  // Every watcher that is not lost has answered the last call.
  bool complete() const;
  // Without the reports and the movers. While the tree of relays changes, two of them can be on each other's
  // roll. An answer leaves out the `caller`'s own mark, or an old one would go back and forth between them.
  calls::Mark sum(NodeId caller = NodeId::none) const;
  std::vector<calls::Movers> movers(NodeId caller = NodeId::none) const;

 private:
  struct Watcher {
    // Until its first mark, it has a stake if it watched before the calls began. One that comes later has
    // moved, and is still called by its last parent, or has got viewers after a loss.
    calls::Mark mark;
    // When it was last among the watchers.
    Time listed{};
    // Of the first call since it was last heard.
    Time asked = kNever;
    // The same before its last mark.
    Time answered = kLongAgo;
    // How long this node had stood still when it was `asked`.
    Duration stood{};
    // It has been silent with a stake since then.
    Time missed = kLongAgo;
    // After a stall, it has read its sockets once it answers a call of this time.
    calls::Stamp caught_up = 0;
    // Its last mark first came through this node, if any.
    NodeId via = NodeId::none;
    bool called = true;
    bool silent = false;
    bool sought = false;
    bool idle = false;

    bool counts() const { return called && !silent; }
  };

  void lose(Time when, calls::Blame blame);
  void send(NodeId to, const Watcher& watcher);
  std::vector<NodeId> detours_to(NodeId watcher) const;

  Node& node_;
  CallPost& post_;
  calls::Call call_;
  Time called_ = kLongAgo;
  Duration stood_{};
  absl::btree_map<NodeId, Watcher> watchers_;
  // As this node and as those below it have found.
  Time lost_ = kLongAgo;
  calls::Stamp lost_below_ = 0;
  calls::Blame blame_;
  calls::Blame blame_below_;
  calls::Stamp full_ = 0;
  calls::Stamp overloaded_ = 0;
  calls::Stamp shut_ = 0;
  bool players_lag_ = false;
  NodeId door_ = NodeId::none;
};

}  // namespace duelcast
