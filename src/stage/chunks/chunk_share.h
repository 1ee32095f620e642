#pragma once

#include "stage/chunks/chunk_store.h"
#include "stage/state/shard_state.h"

namespace duelcast::stage {

// Keeps a member's store in step with one shard. The member fetches what it has missed of its share, as after
// a restart.
class ChunkShare : public Observer {
 public:
  ChunkShare(Node& node, const Replica& replica, ChunkStore& store, LogNumber log, const ShardState& state);

  void on_chunk(const Staged& staged, Seat seat) override;
  void on_cut(const Staged& staged) override;
  // Looks for gaps in the whole window.
  void review();
  // Begins as many searches as the store has room for.
  void fill();
  // Chunks that may still be had from another member.
  size_t missing() const { return wanted_.size() + sought_.size(); }

 private:
  void want(uint64_t serial, ChunkNumber number, const Digest& digest);

  const Replica& replica_;
  ChunkStore& store_;
  LogNumber log_;
  const ShardState& state_;
  // Each with its battle's serial. Many have left the window by the time that a replay ends.
  std::deque<std::pair<uint64_t, ChunkNumber>> wanted_;
  std::vector<Digest> sought_;
  Timer fill_;
};

}  // namespace duelcast::stage
