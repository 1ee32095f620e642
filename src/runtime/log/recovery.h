// Reads a data folder back into memory.
#pragma once

#include <map>
#include <set>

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

inline constexpr Position kUnknownEnd{UINT64_MAX, UINT64_MAX};

struct StoredLog {
  Ballot ballot;
  std::optional<Snapshot> snapshot;
  Entries entries;
  // Where the log is known to have ended. That lies beyond its entries if the disk has lost some.
  Position reached;
  // The entries that lie beyond such a loss, by the position of the one before each.
  std::map<Position, Entry> strays;

  bool damaged() const { return reached > entries.last(); }
};

// A file from its last mark on, which may never have been synced.
struct FileTail {
  size_t offset = 0;
  Bytes bytes;
};

struct Stored {
  // Its epoch is 0 if the disk is empty, and its cell is 0 if no file's head can be read.
  FileHead head;
  // The newest of any file, or 0.
  Format format = 0;
  std::vector<StoredLog> logs;
  std::vector<WalFile> files;
  // Of the last of them.
  std::optional<FileTail> tail;
  // The files in which something that was saved cannot be read, and those that end in a torn write.
  std::set<std::string> damaged;
  std::set<std::string> torn;
  // Files beyond the one that `ends` names take a log back, as those of a folder that was copied over do.
  bool goes_back = false;
};

// Changes nothing. Damage makes the result older, which the restart rules allow for. Throws Refusal if the
// files are of a later version or of several cells.
Stored recover(Disk& disk);

// How far a folder's write-ahead files have been synced. It is all 0 if nothing has.
struct SyncedEnd {
  uint64_t file = 0;
  uint64_t bytes = 0;
};
SyncedEnd synced_end(Disk& disk);
// Whether a copy of that folder has come at least as far.
bool reaches(Disk& disk, const SyncedEnd& end);

// Has the folder forget that its logs have lost entries, and returns how many logs had.
size_t accept_loss(Disk& disk);

}  // namespace duelcast::raft
