#pragma once

#include "common/votes/roll_call.h"
#include "common/votes/stalls.h"

namespace duelcast {

// Passes a closing battle's calls to the nodes that watch it at this relay, and answers with their sum.
class CallRelay {
 public:
  using WatchersOf = std::function<std::vector<NodeId>(const BattleId&)>;

  CallRelay(Node& node, WatchersOf watchers_of);

  // A watcher's session has ended.
  void lose_watcher(const BattleId& id);

 private:
  struct Entry {
    RollCall roll;
    Time lost = kLongAgo;
    // They wait for an answer to the last call. There are two while this relay changes its parent.
    std::vector<CallPost::Address> callers{};
    std::vector<roster::Report> reports{};
  };

  Time watchers_moved(Time last_tap = kNever) const;
  Entry& entry_for(const BattleId& id);
  void take(const CallPost::Address& from, const calls::Call& call);
  void take(const CallPost::Address& from, const calls::Mark& mark);
  void answer(Entry& entry);
  void sweep();

  Node& node_;
  WatchersOf watchers_of_;
  CallPost post_;
  Stalls stalls_{node_};
  std::map<BattleId, Entry> entries_;
  Timer sweep_{node_, [this] { sweep(); }};
};

}  // namespace duelcast
