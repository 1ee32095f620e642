// Reads a data folder back into memory, changing nothing.
#pragma once

#include <map>

#include "runtime/log/entries.h"
#include "runtime/log/records.h"

namespace duelcast::raft {

struct WalFile {
  uint64_t number = 0;
  size_t bytes = 0;
  // The file is needed until each of these logs has a snapshot that reaches this far.
  std::map<LogNumber, Position> newest;

  void note(const EntryHead& entry) { newest[entry.log] = std::max(newest[entry.log], entry.position()); }
};

struct StoredLog {
  Ballot ballot;
  std::optional<Snapshot> snapshot;
  Entries entries;
};

struct Stored {
  // Its epoch is 0 if the disk is empty.
  FileHead head;
  std::vector<StoredLog> logs;
  std::vector<WalFile> files;
  // The bytes of the last of them, whose end may never have been synced.
  Bytes last_file;
  // The bytes that could not be read, for each file that has any.
  std::map<std::string, size_t> unreadable;
};

// Damage only makes the result older, which the restart rules allow for. Throws Refusal if the files are of
// another version or of several cells.
Stored recover(Disk& disk);

}  // namespace duelcast::raft
