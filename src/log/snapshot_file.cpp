#include "log/snapshot_file.h"

#include <spdlog/spdlog.h>

#include "log/disk_job.h"

namespace duelcast::raft {
namespace {

// A huge sync would hold up the syncs of the write-ahead file.
constexpr size_t kSyncEveryBytes = 8U << 20U;
constexpr Duration kPauseAfterFailure = 1s;

void write_in_steps(Disk& disk, const std::string& name, const std::vector<Bytes>& pieces) {
  std::vector<Bytes> step;
  size_t room = kSyncEveryBytes;
  const auto write_step = [&] {
    disk.append(name, step);
    disk.sync(name);
    step.clear();
    room = kSyncEveryBytes;
  };
  for (Bytes rest : pieces) {
    while (!rest.empty()) {
      const size_t size = step.emplace_back(rest.slice(0, room)).size();
      rest = rest.slice(size);
      room -= size;
      if (room == 0) write_step();
    }
  }
  write_step();
}

void replace_file(Disk& disk, const std::string& name, std::span<const Record> records) {
  const std::string draft = name + ".draft";
  disk.remove(draft);
  try {
    write_in_steps(disk, draft, frame(records));
  } catch (const std::system_error&) {
    disk.remove(draft);
    throw;
  }
  disk.rename(draft, name);
}

}  // namespace

SnapshotFile::SnapshotFile(Node& node, Disk& disk, Wal& wal, LogNumber log,
                           const std::optional<Snapshot>& stored)
    : node_(node),
      disk_(disk),
      wal_(wal),
      log_(log),
      index_(stored ? stored->last.index : 0),
      bytes_(stored ? stored->bytes() : 0) {}

void SnapshotFile::save(Snapshot snapshot, Term term, std::function<void()> saved) {
  idle_from_ = kNever;
  const size_t bytes = snapshot.bytes();
  std::vector<Record> records{{wal_.head()},
                              {SnapshotHead{log_, snapshot.last, term, snapshot.pieces.size()}}};
  for (Bytes& piece : snapshot.pieces) records.push_back({PieceHead{}, std::move(piece)});
  run_disk_job(
      node_, Workers::bulk,
      [&disk = disk_, name = snapshot_name(log_), records = std::move(records)] {
        replace_file(disk, name, records);
      },
      [this, last = snapshot.last, bytes, saved = std::move(saved)](const std::string& error) {
        if (!error.empty()) {
          spdlog::warn("{}: cannot save a snapshot: {}", node_.self().name, error);
          idle_from_ = node_.now() + kPauseAfterFailure;
          return;
        }
        idle_from_ = saved_at_ = node_.now();
        index_ = last.index;
        bytes_ = bytes;
        ++saves_;
        wal_.cover(log_, last);
        saved();
      });
}

}  // namespace duelcast::raft
