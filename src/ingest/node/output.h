#pragma once

#include <bitset>

#include "common/feeds/feed_line.h"
#include "ingest/node/chunk_source.h"
#include "ingest/node/stream_terms.h"

namespace duelcast::ingest {

// One output of a sender's source, which has her chunks for one battle, or for several that have the same
// media.
class Output {
 public:
  // What one battle's stage asks of the chunks.
  struct Wishes {
    StreamTerms terms;
    size_t rung = kRungs - 1;
    Duration spare{};
    // See Chunker::align.
    Index offset = 0;
    // It must get nothing that she sent before this.
    Time since = kLongAgo;
    // Its stage shows no picture that she sent before this.
    Time unblanked = kLongAgo;
    // The chunks hold a still picture from before either, so she would stay unseen until she moves.
    std::function<void()> on_starved{};
  };

  Output(ChunkSource& source, uint64_t own_number, const Media& media, std::string host, ChunkCounts& counts);
  Output(const Output&) = delete;
  Output& operator=(const Output&) = delete;
  ~Output() { source_.stop(number); }

  // Call it after a change of `lines`, which must not be empty.
  void follow_wishes();
  void deliver(const ChunkSource::Chunk& chunk);
  // A battle lacks that chunk.
  void note_loss(uint32_t chunk);

  const uint64_t number;
  // All are open.
  std::map<stage::FeedLine*, Wishes> lines;

 private:
  Permit permit();
  void account_for(Hindrance hindrance);

  ChunkSource& source_;
  const std::string host_;
  ChunkCounts& counts_;
  ChunkSource::Advice advised_;
  Time picture_sent_ = kLongAgo;
  Time picture_changed_ = kLongAgo;
  uint32_t permit_number_ = 1;
  // The first chunk of the stream that is being passed under that number, if one is.
  std::optional<uint32_t> stream_began_;
  // Each is logged once.
  std::bitset<kHindrances.size()> told_;
};

}  // namespace duelcast::ingest
