#pragma once

#include <deque>

#include "log/records.h"
#include "stage/shard_state.h"

namespace duelcast::stage {

// The XXH3-128 of a chunk. It is all that the log and the timelines hold of it.
using Digest = std::string;

// Between the members of a cell.
struct CopyChunk {
  static constexpr uint16_t kType = 233;
  Digest digest;
  Bytes chunk;
};
struct ChunksHeld {
  static constexpr uint16_t kType = 234;
  std::vector<Digest> digests;
};
struct AskChunks {
  static constexpr uint16_t kType = 235;
  std::vector<Digest> digests;
};

// One member's chunks, replicated beside the log. A leader copies a chunk to the others and logs its digest
// once a majority has synced it. Each member asks the others for the chunks that its shards name and it
// lacks.
class ChunkStore : public Part {
 public:
  // `arrived` is called when a chunk that was asked for has come.
  ChunkStore(Node& node, Disk& disk, const Replica& replica, std::vector<const ShardState*> shards,
             std::function<void()> arrived);

  // Calls `safe` once a majority holds the chunk, or never if that takes too long.
  void spread(const Bytes& chunk, std::function<void(const Digest&)> safe);
  // Null if this member lacks it. It then asks the others.
  const Bytes* find(std::string_view digest);

  std::string waiting_for() const override { return missing_ > 0 ? "chunks from another member" : ""; }

 private:
  struct Held {
    Bytes chunk;
    Time needed_at;
    uint64_t file = 0;
  };
  struct Spreading {
    Time since;
    std::set<NodeId> holders;
    std::vector<std::function<void(const Digest&)>> callers;
  };

  // Keeps the chunk, and then tells `sender`.
  void hold(const Digest& digest, Bytes chunk, NodeId sender);
  void on_held(NodeId holder, const Digest& digest);
  void tell_peers(const Bytes& message);
  void load();
  void write();
  void remove_unneeded_files();
  void flush();
  void sweep();

  Disk& disk_;
  const Replica& replica_;
  std::vector<const ShardState*> shards_;
  std::function<void()> arrived_;
  std::vector<NodeId> members_;
  absl::flat_hash_map<Digest, Held> held_;
  std::map<Digest, Spreading> spreading_;
  std::map<NodeId, ChunksHeld> receipts_;
  std::set<Digest> asked_;
  AskChunks to_ask_;
  size_t missing_ = 0;
  // For the next write, with who waits for each.
  std::vector<std::pair<Digest, NodeId>> unwritten_;
  bool writing_ = false;
  // By number. Chunks go to the last.
  std::set<uint64_t> files_;
  Time file_began_;
  Timer flush_{node_, [this] { flush(); }};
  Timer sweep_{node_, [this] { sweep(); }};
};

}  // namespace duelcast::stage
