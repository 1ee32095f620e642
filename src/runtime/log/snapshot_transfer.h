// Cuts a snapshot into parts of bounded size, and joins them into the same pieces again.
#pragma once

#include "runtime/log/messages.h"

namespace duelcast::raft {

class SnapshotSender {
 public:
  explicit SnapshotSender(Snapshot snapshot) : snapshot_(std::move(snapshot)) {}

  Position last() const { return snapshot_.last; }
  bool done() const { return started_ && piece_ == snapshot_.pieces.size(); }
  uint64_t unconfirmed_bytes() const { return sent_ - confirmed_; }
  void confirm(uint64_t bytes) { confirmed_ = std::min(bytes, sent_); }
  // The caller fills in the epoch, the log and the term.
  SnapshotPart next(size_t max_bytes);

 private:
  Snapshot snapshot_;
  bool started_ = false;
  size_t piece_ = 0;
  uint64_t sent_ = 0;
  uint64_t confirmed_ = 0;
};

class SnapshotReceiver {
 public:
  // Gives the snapshot with its last part. A part out of turn is left over from a lost transfer, and ignored.
  std::optional<Snapshot> add(const SnapshotPart& part);
  uint64_t received_bytes() const { return received_; }
  bool under_way() const { return snapshot_.last.index != 0; }

 private:
  void finish_full_pieces();

  Snapshot snapshot_;
  std::vector<uint64_t> sizes_;
  std::string piece_;
  uint64_t received_ = 0;
};

}  // namespace duelcast::raft
