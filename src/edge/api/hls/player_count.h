#pragma once

#include <absl/container/btree_map.h>

#include "edge/api/hls/variants.h"
#include "runtime/node/node.h"

namespace duelcast::api {

// Roughly how many HLS players watch each rendition through this edge. Those that fetch from it show in the
// video that it sends. Those behind a cache show only when they open, with their tokens, and are never seen
// to leave. So the count is the larger of the two, and to raise it takes either tokens or bandwidth.
class PlayerCount {
 public:
  explicit PlayerCount(Node& node) : node_(node) {}

  // It replaces that viewer's last opening.
  void note_opening(const BattleId& battle, uint64_t viewer, Variants variants);
  // So much of its video has been sent.
  void note_sent(const Rendition& rendition, Duration length);
  // Its playlist is asked for. Gives the count.
  uint32_t note_poll(const Rendition& rendition);

 private:
  struct Opening {
    Variants variants;
    Time at;
  };
  struct Pulls {
    Time polled = kLongAgo;
    Time since;
    Duration sent{};
    // As of `since`.
    uint32_t players = 0;
  };
  struct Watchers {
    absl::flat_hash_map<uint64_t, Opening> openings;
    absl::btree_map<Variants, uint32_t> opened;
    absl::btree_map<Layout, Pulls> pulls;
  };

  Watchers& watchers_of(const BattleId& battle);
  Pulls& pulls_of(const Rendition& rendition);
  void forget_old();

  Node& node_;
  absl::flat_hash_map<BattleId, Watchers> battles_;
  Timer forget_{node_, [this] { forget_old(); }};
};

}  // namespace duelcast::api
