#pragma once

#include "runtime/log/recovery.h"

namespace duelcast::raft {

// The write-ahead files that all of a node's logs share. Records gather while one batch is being synced, and
// go together in the next. A batch that fails is written again until it succeeds, so none is ever skipped.
class Wal {
 public:
  // `changed` is called when a batch has been saved or has failed.
  Wal(Node& node, Disk& disk, const Stored& stored, std::function<void()> changed);

  const FileHead& head() const { return head_; }
  Format saved_format() const { return saved_format_; }
  // Nothing is written while the epoch is 0.
  void set_epoch(Epoch epoch) { head_.epoch = epoch; }

  Ticket write(LogNumber log, Ballot ballot);
  Ticket write(LogNumber log, Position previous, const Entry& entry);
  // Starts the next batch, unless one is under way.
  void flush();
  bool saved(Ticket ticket) const { return ticket <= saved_; }
  bool idle() const { return !batch_ && waiting_.empty(); }
  // False while the disk fails or is too far behind. The logs then take no more entries.
  bool works() const { return error_.empty() && waiting_bytes_ < kMaxWaitingBytes; }
  // The batch under way or the last one has taken seconds. Others had better lead, but it goes on.
  bool slow() const { return std::max(batch_age_, last_batch_age_) >= kSlowBatch; }
  // Far enough from slow to take over from a member that is. Disks that slow down together then move nothing.
  bool quick() const { return std::max(batch_age_, last_batch_age_) < kSlowBatch / 2; }
  // Ages are counted in ticks, so that a process that was paused does not blame its disk.
  void tick(Duration period) { batch_age_ += batch_ ? period : 0s; }
  std::string trouble() const { return error_.empty() ? "it is too slow" : error_; }

  // Where the log ends, or ended before the disk lost entries of it. Each sync leaves a mark that says so.
  Position reached(LogNumber log) const { return std::max(written_ends_[log], lost_ends_[log]); }
  // The log has all that was committed, whatever the disk has lost.
  void forget_loss(LogNumber log) { lost_ends_[log] = {}; }

  // The log has a saved snapshot that reaches this far.
  void cover(LogNumber log, Position last);
  bool holds_oldest_file(LogNumber log) const;
  size_t bytes() const;
  size_t file_limit() const { return size_t{2} * node_.settings().log_snapshot_bytes; }

 private:
  static constexpr size_t kMaxWaitingBytes = 256U << 20U;
  static constexpr Duration kSlowBatch = 2s;
  static constexpr Ticket kMostEnds = 4096;
  struct Batch;

  void start_file(Batch& batch);
  void run_batch();
  void finish_batch(const std::string& error);
  bool needs(const WalFile& file, LogNumber log) const;
  void remove_covered_files();

  Node& node_;
  Disk& disk_;
  std::function<void()> changed_;
  FileHead head_;
  Format saved_format_;
  std::vector<Ballot> ballots_;
  std::vector<Position> covered_;
  std::vector<Position> written_ends_;
  std::vector<Position> lost_ends_;
  std::vector<WalFile> files_;
  // The mark at the end of the newest file, which no sync has covered yet.
  size_t mark_bytes_ = 0;
  std::optional<FileTail> inherited_;
  // Files from this number on are still in use, whatever their entries.
  uint64_t newest_saved_file_ = 0;
  bool removing_ = false;

  std::vector<Record> waiting_;
  size_t waiting_bytes_ = 0;
  std::shared_ptr<Batch> batch_;
  Duration batch_age_{};
  Duration last_batch_age_{};
  Ticket next_ticket_ = kFirstTicket;
  Ticket saved_ = 0;
  std::string error_;
  Timer retry_{node_, [this] { run_batch(); }};
  uint64_t& syncs_ = node_.metrics().counter("log_syncs_total", "Group commits to the write-ahead files.");
  uint64_t& written_ = node_.metrics().counter("log_written_bytes_total", "Bytes of those group commits.");
};

}  // namespace duelcast::raft
