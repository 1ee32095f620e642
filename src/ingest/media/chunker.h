#pragma once

#include "contracts/protocol/stepping.h"
#include "ingest/media/chunk_encoder.h"

namespace duelcast::ingest {

// Makes one feed's chunks of a source. Those of a live source come out a segment duration apart.
class Chunker {
 public:
  Chunker(Source& source, const Media& media,
          std::shared_ptr<Troubles> troubles = std::make_shared<Troubles>())
      : source_(source), media_(media), troubles_(std::move(troubles)), encoder_(media) {}

  // Nothing if the source gives nothing.
  std::optional<Bytes> next(protocol::FeedSize size, const std::stop_token& stop);
  // From the answer to a chunk, on any thread.
  void advise(Duration spare) { spare_ = spare; }
  // Likewise. The segment that shows a chunk has the chunk's number plus `offset` as its index.
  void align(Index offset) { offset_ = offset; }
  // Of the last chunk, from 0.
  uint32_t number() const { return made_ - 1; }
  // Likewise. It is as in Take, but no later than its making.
  Time sound_sent() const { return sound_sent_; }
  bool is_dated() const { return is_dated_; }

 private:
  Source& source_;
  Media media_;
  std::shared_ptr<Troubles> troubles_;
  ChunkEncoder encoder_;
  uint32_t made_ = 0;
  Time sound_sent_;
  bool is_dated_ = true;
  std::atomic<Index> offset_ = 0;
  Time beat_ = steady_now();
  std::atomic<Duration> spare_{};
  protocol::Stepping stepping_;
  // From its beat to its leaving.
  Duration making_{};
  // Of the battle's frames. It falls while the processor is too slow, so that the sound goes on.
  double share_ = 1;
};

}  // namespace duelcast::ingest
