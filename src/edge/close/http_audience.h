#pragma once

#include <absl/container/btree_map.h>
#include <absl/container/btree_set.h>

#include "common/battles/battles.h"

namespace duelcast {

// Tells the stage of those who watch by HLS and vote over HTTP. They answer no pings, but their players poll.
class HttpAudience {
 public:
  HttpAudience(Node& node, Battles& battles) : node_(node), battles_(battles) {}

  void note_poll(const BattleId& id, const Grant* viewer);
  void note_vote(const BattleId& id, const Grant& grant);
  // kLongAgo unless that was lately.
  Time polled(const BattleId& id) const;
  bool voted_lately(const BattleId& id) const;

 private:
  struct Entry {
    Time polled = kLongAgo;
    Time voted = kLongAgo;
    // Since the stage was last told: when those of lowest rank voted.
    absl::btree_map<uint32_t, Time> voters;
    // The lowest ranks that have opened HLS.
    absl::btree_set<uint32_t> players;
  };

  // Null unless the battle is here and voting.
  const Battle* find_voting(const BattleId& id);
  void tell();

  Node& node_;
  Battles& battles_;
  absl::btree_map<BattleId, Entry> entries_;
  Timer tell_{node_, [this] { tell(); }};
};

}  // namespace duelcast
