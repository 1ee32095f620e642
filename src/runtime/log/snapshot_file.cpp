#include "runtime/log/snapshot_file.h"

#include <spdlog/spdlog.h>

#include "runtime/log/disk_job.h"

namespace duelcast::raft {
namespace {

constexpr Duration kPauseAfterFailure = 1s;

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
  const Roll& roll = snapshot.roll;
  FileHead head = wal_.head();
  head.version = node_.format();
  std::vector<Record> records{
      {head},
      {SnapshotHead{log_, snapshot.last, term, snapshot.pieces.size(), roll.seats, roll.replaced},
       Bytes(wire::encode(roll.lineage))}};
  for (Bytes& piece : snapshot.pieces) records.push_back({PieceHead{}, std::move(piece)});
  run_disk_job(
      node_, Workers::bulk,
      [&disk = disk_, name = snapshot_name(log_), records = std::move(records)] {
        replace_file(disk, name, frame(records));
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
