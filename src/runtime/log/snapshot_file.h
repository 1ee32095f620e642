#pragma once

#include "runtime/log/wal.h"

namespace duelcast::raft {

// One log's snapshot on disk, which each save replaces atomically.
class SnapshotFile {
 public:
  SnapshotFile(Node& node, Disk& disk, Wal& wal, LogNumber log, const std::optional<Snapshot>& stored);

  // A save is under way, or one has just failed.
  bool busy() const { return node_.now() < idle_from_; }
  // Writes on the bulk worker, and calls `saved` only after a success.
  void save(Snapshot snapshot, Term term, std::function<void()> saved);

  LogIndex index() const { return index_; }
  size_t bytes() const { return bytes_; }
  Time saved_at() const { return saved_at_; }

 private:
  Node& node_;
  Disk& disk_;
  Wal& wal_;
  LogNumber log_;
  LogIndex index_;
  size_t bytes_;
  Time saved_at_ = node_.now();
  Time idle_from_;
  uint64_t& saves_ = node_.metrics().counter("log_snapshots_saved_total", "Snapshots written to disk.");
};

}  // namespace duelcast::raft
