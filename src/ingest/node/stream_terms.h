#pragma once

#include <cmath>

#include "contracts/messages/stage.h"
#include "ingest/passing.h"
#include "runtime/node/metrics.h"

namespace duelcast::ingest {

// Whether one battle takes a host's own stream, by what its stage says of each chunk.
class StreamTerms {
 public:
  explicit StreamTerms(const Media& media) : takes_streams_(media.takes_streams()) {}

  void note_blanked(bool blanked) { blanked_ = blanked; }
  void note(const stage::FeedMixing& mixing, Time now);

  // No chunk of her stream may be sent meanwhile.
  bool forbid() const { return !mixers_ || blanked_; }
  // `none` if the battle would like her stream.
  Hindrance hindrance(Time now) const;
  // 0 with a hindrance.
  Duration longest_group(Time now) const;
  bool watched() const { return watched_; }

 private:
  bool takes_streams_;
  bool blanked_ = false;
  std::optional<size_t> mixers_;
  bool watched_ = true;
  // Each try that a mixer cannot decode costs her tile some pictures, so the tries get ever rarer.
  Time next_try_ = kLongAgo;
  Duration rest_{};
};

// The share of one sender's recent chunks that were transcoded. Every feed begins so, which says nothing of
// what she will cost, so it counts from her first chunk that passes. Until then it is 1.
class TranscodedShare {
 public:
  void note(bool is_passed) {
    constexpr double kChunksRemembered = 40;
    if (share_ || is_passed) share_ = std::lerp(share_.value_or(0), is_passed ? 0 : 1, 1 / kChunksRemembered);
  }
  double value() const { return share_.value_or(1); }

 private:
  std::optional<double> share_;
};

// Counts a node's chunks by how they were made.
class ChunkCounts {
 public:
  explicit ChunkCounts(Metrics& metrics);

  void count(Hindrance hindrance) { ++*counts_.at(static_cast<size_t>(hindrance)); }

 private:
  std::vector<uint64_t*> counts_;
};

}  // namespace duelcast::ingest
