#pragma once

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

// Counts a node's chunks by how they were made.
class ChunkCounts {
 public:
  explicit ChunkCounts(Metrics& metrics);

  void count(Hindrance hindrance) { ++*counts_.at(static_cast<size_t>(hindrance)); }

 private:
  std::vector<uint64_t*> counts_;
};

}  // namespace duelcast::ingest
