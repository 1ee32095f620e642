// The stored formats of docs/storage.md. Every file is a run of checksummed records.
#pragma once

#include "runtime/log/types.h"

namespace duelcast::raft {

inline constexpr uint16_t kStorageVersion = 1;

// The first record of every file.
struct FileHead {
  uint16_t version = kStorageVersion;
  Epoch epoch = 0;
  CellNumber cell = 0;
  LogNumber logs = 0;
  bool operator==(const FileHead&) const = default;
};
struct BallotHead {
  LogNumber log = 0;
  Ballot ballot;
};
// Replaces whatever the log held after `previous`. The body is the entry's data.
struct EntryHead {
  LogNumber log = 0;
  Position previous;
  Term term = 0;
  Kind kind = Kind::command;

  Position position() const { return {term, previous.index + 1}; }
};
struct SnapshotHead {
  LogNumber log = 0;
  Position last;
  // The writer's term, which is at least the one in which `last` was committed.
  Term term = 0;
  uint64_t pieces = 0;
};
// The body is one piece of a snapshot.
struct PieceHead {};

struct Record {
  std::variant<FileHead, BallotHead, EntryHead, SnapshotHead, PieceHead> head;
  Bytes body;
};

// What to append to a file. The bodies are shared, not copied.
std::vector<Bytes> frame(std::span<const Record> records);

struct FileRecords {
  // Their bodies are slices of the file.
  std::vector<Record> records;
  // From the first torn or damaged record to the end.
  size_t unreadable_bytes = 0;
};
// Throws Refusal for a file of another version.
FileRecords parse(const std::string& name, const Bytes& file);

std::string wal_name(uint64_t number);
std::string snapshot_name(LogNumber log);
// Nothing for other files.
std::optional<uint64_t> wal_number(std::string_view name);
bool is_snapshot_name(std::string_view name);

}  // namespace duelcast::raft
