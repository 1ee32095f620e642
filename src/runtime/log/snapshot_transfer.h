// Cuts a snapshot into parts of bounded size, and joins them into the same pieces again.
#pragma once

#include "runtime/log/messages.h"

namespace duelcast::raft {

class SnapshotSender {
 public:
  // `transfer` tells it from this leader's other snapshots.
  SnapshotSender(Snapshot snapshot, Serial transfer) : snapshot_(std::move(snapshot)), sent_{transfer} {}

  Position last() const { return snapshot_.last; }
  bool done() const { return started_ && piece_ == snapshot_.pieces.size(); }
  // The caller fills in the epoch, the log, the term and the serial.
  SnapshotPart next(size_t max_bytes);
  // Goes on after what the follower says it has.
  void resume(const SnapshotPlace& received);

 private:
  Snapshot snapshot_;
  SnapshotPlace sent_;
  bool started_ = false;
  size_t piece_ = 0;
  size_t in_piece_ = 0;
};

class SnapshotReceiver {
 public:
  // Gives the snapshot with its last part. A part out of turn is left over from a lost transfer, and ignored.
  std::optional<Snapshot> add(const SnapshotPart& part);
  SnapshotPlace received() const { return received_; }
  bool under_way() const { return snapshot_.last.index != 0; }

 private:
  void finish_full_pieces();

  Snapshot snapshot_;
  std::vector<uint64_t> sizes_;
  std::string piece_;
  SnapshotPlace received_;
};

}  // namespace duelcast::raft
