#pragma once

#include "base/budget.h"
#include "runtime/log/replica.h"
#include "stage/chunks/chunk_store.h"

namespace duelcast::stage {

// Makes a leader's new chunks outlast the loss of any minority. In a cell of five, each other member gets a
// Piece. In a smaller cell, or if one of them is out of reach or lags, as many as the cell can lose get the
// whole chunk. Those are the next in line to lead the log, and a further one stands in for each that fails.
// Chunks wait here while a member's window is full. See journal/chunk-pieces.md.
class ChunkCopier : public Part {
 public:
  ChunkCopier(Node& node, const Replica& replica, ChunkStore& store);

  // Gets false for a chunk that waited here for so long that its host's next ones have overtaken it.
  using Done = std::function<void(bool taken)>;

  // Calls back once they have the chunk, in the order of these calls, unless this node stops leading the log.
  void copy(LogNumber log, const Digest& digest, Bytes chunk, uint32_t window_ms, Done done);
  // The bytes of the chunks that are not taken yet.
  size_t backlog() const { return backlog_; }

  void on_peer_reset(NodeId peer) override;

 private:
  struct Copying {
    LogNumber log = 0;
    CopyChunk message;
    Done done;
    // When it may leave.
    Time since;
    ChunkStore::Members sent;
    ChunkStore::Members holders;
    ChunkStore::Members pieces_sent;
    ChunkStore::Members piece_holders;
  };

  void take(NodeId from, CopyChunk copy);
  void take(NodeId from, CopyPiece copy);
  void take(NodeId from, const ChunkHeld& held);
  void take(NodeId from, const PieceHeld& held);
  // Null if that copy is over.
  Copying* note_answer(NodeId from, uint64_t number);
  Time next_start();
  void advance();
  bool secure(const Copying& copying) const;
  bool over(const Copying& copying) const;
  void send(Copying& copying);
  void send_wholes(Copying& copying, ChunkStore::Members in_reach, ChunkStore::Members prompt, bool overdue);
  void send_pieces(Copying& copying, ChunkStore::Members to);

  const Replica& replica_;
  ChunkStore& store_;
  // With consecutive numbers.
  std::deque<Copying> copying_;
  uint64_t last_number_ = 0;
  size_t backlog_ = 0;
  // The end of the present beat, its chunks so far, and whether the last one had many.
  Time beat_;
  size_t in_beat_ = 0;
  bool many_ = false;
  MemberWindows windows_;
  // For copies beyond those that a chunk needs.
  Budget budget_;
  uint64_t& extra_;
  Outbox<ChunkCopies> outbox_{node_};
  Timer advance_{node_, [this] { advance(); }};
};

}  // namespace duelcast::stage
