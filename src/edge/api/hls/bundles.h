// A bundle is about a second of a rendition: a few segments in a row, with their sound, as one MP4 fragment.
// Bundle N begins at index N x `bundled_segments`, and a battle's last one may be shorter. See
// journal/hls-bundles.md.
#pragma once

#include <deque>

#include "edge/edge.h"

namespace duelcast::api {

// A player is up to four bundles behind, and must stay within the close's grace. Edges of 0.11.0 may serve an
// older battle too, and have to agree on its bundles.
inline Index bundled_segments(const Battle& battle) {
  const Index segment_ms = battle.spec.media.segment_ms;
  if (battle.created_in < 12) return std::min((899 + segment_ms) / segment_ms, 1499 / segment_ms);
  return 1000 / segment_ms;
}

// What a cache may ask about with If-None-Match.
struct Tagged {
  explicit Tagged(Bytes content);

  Bytes bytes;
  std::string tag;
};

// Throws Refusal if the segment has no such track.
Bytes track_of(const Edge::Fetched& fetched, TrackKind kind);

// Joins each bundle once for all who ask for it in the next seconds.
class Bundles {
 public:
  Bundles(Node& node, Edge& edge);

  // It fails as a fetch of its segments would.
  void fetch(const Grant& grant, const Rendition& rendition, const Battle& battle, Index number,
             Reply<Tagged> reply);

 private:
  using Key = std::pair<Rendition, Index>;
  using Segments = std::vector<Result<Edge::Fetched>>;

  Result<Tagged> join(const Key& key, const Segments& segments);
  void forget_old();

  Node& node_;
  Edge& edge_;
  absl::flat_hash_map<Key, Tagged> joined_;
  // When each is forgotten, the oldest first.
  std::deque<std::pair<Time, Key>> expiries_;
  Timer forget_{node_, [this] { forget_old(); }};
};

}  // namespace duelcast::api
