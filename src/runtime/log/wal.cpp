#include "runtime/log/wal.h"

#include <spdlog/spdlog.h>

#include "runtime/log/disk_job.h"

namespace duelcast::raft {

struct Wal::Batch {
  std::vector<Record> records;
  uint64_t file_number = 0;
  std::string file;
  // The size of the file, and how much of that a sync has covered.
  size_t offset = 0;
  size_t synced = 0;
  MarkHead mark;
  size_t mark_bytes = 0;
  // The last file of the process before. The end that was read of it may exist only in the page cache, and a
  // sync that once failed there will now succeed without saving it, so it is written again.
  std::string inherited_file;
  std::optional<FileTail> inherited;
  bool failed = false;
  bool renews_ends = false;

  void write(Disk& disk) {
    if (inherited) {
      disk.rewrite(inherited_file, inherited->offset, inherited->bytes);
      disk.sync(inherited_file);
      inherited.reset();
    }
    if (failed) {
      // After a failed sync the file may hold anything, so syncing again would prove nothing.
      disk.append(file, {});
      disk.truncate(file, synced);
      offset = synced;
    }
    mark.offset = offset + append(disk, file, records);
    disk.sync(file);
    mark_bytes = append(disk, file, std::array{Record{mark}});
    if (renews_ends || failed) disk.remove(kEndsName);
    append(disk, kEndsName, std::array{Record{mark, Bytes(wire::encode(file_number))}});
  }

  static size_t append(Disk& disk, const std::string& name, std::span<const Record> some) {
    const std::vector<Bytes> pieces = frame(some);
    disk.append(name, pieces);
    size_t bytes = 0;
    for (const Bytes& piece : pieces) bytes += piece.size();
    return bytes;
  }
};

Wal::Wal(Node& node, Disk& disk, const Stored& stored, std::function<void()> changed)
    : node_(node),
      disk_(disk),
      changed_(std::move(changed)),
      head_(stored.head),
      saved_format_(stored.format),
      files_(stored.files),
      inherited_(stored.tail) {
  for (const StoredLog& log : stored.logs) {
    ballots_.push_back(log.ballot);
    covered_.push_back(log.entries.base());
    written_ends_.push_back(log.entries.last());
    lost_ends_.push_back(log.damaged() ? log.reached : Position{});
  }
  node.metrics().gauge("log_disk_bytes", "Size of the write-ahead files.", [this] { return bytes(); });
  node.metrics().gauge("log_unwritten_bytes", "Entries that wait for the next group commit.",
                       [this] { return waiting_bytes_; });
  node.metrics().gauge("log_disk_failing", "1 while the disk fails or is slow.",
                       [this] { return !works() || slow(); });
}

Ticket Wal::write(LogNumber log, Ballot ballot) {
  ballots_[log] = ballot;
  waiting_.push_back({BallotHead{log, ballot}});
  return next_ticket_;
}

Ticket Wal::write(LogNumber log, Position previous, const Entry& entry) {
  waiting_.push_back({EntryHead{log, previous, entry.term, entry.kind}, entry.data});
  written_ends_[log] = {entry.term, previous.index + 1};
  waiting_bytes_ += sizeof(Record) + entry.data.size();
  return next_ticket_;
}

// An idle disk that was slow gets empty batches, until one shows that it has recovered.
void Wal::flush() {
  // Each process and each format begins a file, so no entry lies under the head of an earlier format.
  const bool first = next_ticket_ == kFirstTicket || head_.version != node_.format();
  if (batch_ || head_.epoch == 0 || (waiting_.empty() && !first && quick())) return;
  batch_ = std::make_shared<Batch>();
  if (inherited_) {
    batch_->inherited_file = wal_name(files_.back().number);
    batch_->inherited = std::exchange(inherited_, {});
  }
  if (first || files_.back().bytes >= file_limit()) start_file(*batch_);
  WalFile& file = files_.back();
  batch_->renews_ends = (next_ticket_ - kFirstTicket) % kMostEnds == 0;
  batch_->file_number = file.number;
  batch_->file = wal_name(file.number);
  batch_->offset = file.bytes;
  batch_->synced = file.bytes - mark_bytes_;
  batch_->mark.epoch = head_.epoch;
  batch_->mark.reached.reserve(head_.logs);
  for (LogNumber log = 0; log < head_.logs; ++log) batch_->mark.reached.push_back(reached(log));
  for (Record& record : waiting_) {
    if (const auto* entry = std::get_if<EntryHead>(&record.head)) file.note(*entry);
    batch_->records.push_back(std::move(record));
  }
  waiting_.clear();
  waiting_bytes_ = 0;
  ++next_ticket_;
  run_batch();
}

// Each file repeats the ballots, so that only entries keep an older one alive.
void Wal::start_file(Batch& batch) {
  files_.push_back({files_.empty() ? 1 : files_.back().number + 1});
  mark_bytes_ = 0;
  head_.version = node_.format();
  batch.records.push_back({head_});
  for (LogNumber log = 0; log < head_.logs; ++log)
    batch.records.emplace_back().head = BallotHead{log, ballots_[log]};
}

void Wal::run_batch() {
  run_disk_job(
      node_, Workers::log, [batch = batch_, &disk = disk_] { batch->write(disk); },
      [this](const std::string& error) { finish_batch(error); });
}

void Wal::finish_batch(const std::string& error) {
  if (error != error_)
    spdlog::warn("{}: the disk {}", node_.self().name, error.empty() ? "works again" : "fails: " + error);
  error_ = error;
  last_batch_age_ = std::exchange(batch_age_, 0s);
  if (error.empty()) {
    ++saved_;
    ++syncs_;
    saved_format_ = head_.version;
    mark_bytes_ = batch_->mark_bytes;
    files_.back().bytes = batch_->mark.offset + mark_bytes_;
    written_ += files_.back().bytes - batch_->offset;
    batch_.reset();
    if (std::exchange(newest_saved_file_, files_.back().number) != files_.back().number)
      remove_covered_files();
  } else {
    batch_->failed = true;
    retry_.set_in(kDiskRetry);
  }
  changed_();
}

void Wal::cover(LogNumber log, Position last) {
  covered_[log] = last;
  if (last.index > written_ends_[log].index || last > written_ends_[log]) written_ends_[log] = last;
  remove_covered_files();
}

bool Wal::needs(const WalFile& file, LogNumber log) const {
  const auto newest = file.newest.find(log);
  return newest != file.newest.end() && newest->second > covered_[log];
}

bool Wal::holds_oldest_file(LogNumber log) const { return !files_.empty() && needs(files_.front(), log); }

size_t Wal::bytes() const {
  size_t total = 0;
  for (const WalFile& file : files_) total += file.bytes;
  return total;
}

// One at a time. A file that cannot be removed is tried again with the next snapshot or file.
void Wal::remove_covered_files() {
  const auto covered = std::ranges::find_if(files_, [this](const WalFile& file) {
    return file.number < newest_saved_file_ &&
           std::ranges::none_of(file.newest, [&](const auto& newest) { return needs(file, newest.first); });
  });
  if (removing_ || covered == files_.end()) return;
  removing_ = true;
  const uint64_t number = covered->number;
  run_disk_job(
      node_, Workers::bulk, [&disk = disk_, number] { disk.remove(wal_name(number)); },
      [this, number](const std::string& error) {
        removing_ = false;
        if (!error.empty()) return;
        std::erase_if(files_, [number](const WalFile& file) { return file.number == number; });
        remove_covered_files();
      });
}

}  // namespace duelcast::raft
