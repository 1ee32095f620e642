// A bundle is about a second of a rendition: a few segments in a row, with their sound, as one MP4 fragment.
// Bundle N begins at index N x `bundled_segments`, and a battle's last one may be shorter. See
// journal/hls-bundles.md.
#pragma once

#include <deque>

#include "edge/edge.h"

namespace duelcast::api {

// From 0.9 s on, a player that reloads once a bundle makes at most 2.5 requests a second. Below 1.5 s, the
// target duration is still 1 s, by which players reload and keep their distance.
constexpr Index bundled_segments(const Media& media) {
  return std::min((899 + media.segment_ms) / media.segment_ms, 1499 / media.segment_ms);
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
  void fetch(const Grant& grant, const Rendition& rendition, const Media& media, Index number,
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
