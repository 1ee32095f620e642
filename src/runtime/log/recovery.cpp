#include "runtime/log/recovery.h"

#include <fmt/format.h>

namespace duelcast::raft {
namespace {

template <class Head>
const Head& head_of(const Record& record, const std::string& name) {
  if (const auto* head = std::get_if<Head>(&record.head)) return *head;
  throw Refusal(Code::malformed, name + " has a record that does not belong in such a file");
}

StoredLog& log_of(Stored& stored, LogNumber log, const std::string& name) {
  if (log < stored.logs.size()) return stored.logs[log];
  throw Refusal(Code::malformed, fmt::format("{} names log {}, which its cell does not have", name, log));
}

// The records after the file's head.
std::vector<Record> read_records(Stored& stored, const std::string& name, const Bytes& file) {
  auto [records, unreadable_bytes] = parse(name, file);
  if (unreadable_bytes > 0) stored.unreadable[name] = unreadable_bytes;
  if (records.empty()) return {};
  const auto& head = head_of<FileHead>(records.front(), name);
  if (stored.head.epoch != 0 && stored.head != head) {
    throw Refusal(Code::conflict,
                  fmt::format("{} is of cell {} in epoch {}, but other files are of cell {} in epoch {}",
                              name, head.cell, head.epoch, stored.head.cell, stored.head.epoch));
  }
  stored.head = head;
  stored.logs.resize(head.logs);
  records.erase(records.begin());
  return std::move(records);
}

void load_snapshot(Stored& stored, const std::string& name, const Bytes& file) {
  const std::vector<Record> records = read_records(stored, name, file);
  if (records.empty()) return;
  const auto& head = head_of<SnapshotHead>(records.front(), name);
  StoredLog& log = log_of(stored, head.log, name);
  log.ballot = {head.term, false};
  if (records.size() != head.pieces + 1) return;
  log.snapshot = Snapshot{head.last};
  for (const Record& record : std::span(records).subspan(1)) log.snapshot->pieces.push_back(record.body);
  log.entries.restart_at(head.last);
}

// An entry that does not continue the log follows damage, or was overtaken by the snapshot.
void replay(Entries& entries, const EntryHead& head, const Bytes& data) {
  if (head.previous.index < entries.base().index) entries.drop_after(entries.base().index);
  if (!entries.holds(head.previous)) return;
  entries.drop_after(head.previous.index);
  entries.append({head.term, head.kind, data}, kFirstTicket);
}

void load_wal(Stored& stored, uint64_t number, const Bytes& file) {
  stored.last_file = file;
  WalFile& summary = stored.files.emplace_back(WalFile{number, file.size()});
  const std::string name = wal_name(number);
  for (const Record& record : read_records(stored, name, file)) {
    if (const auto* entry = std::get_if<EntryHead>(&record.head)) {
      summary.note(*entry);
      replay(log_of(stored, entry->log, name).entries, *entry, record.body);
    } else {
      const auto& [log, ballot] = head_of<BallotHead>(record, name);
      Ballot& newest = log_of(stored, log, name).ballot;
      newest = std::max(newest, ballot);
    }
  }
}

}  // namespace

Stored recover(Disk& disk) {
  Stored stored;
  const std::vector<std::string> names = disk.list();
  for (const std::string& name : names) {
    if (is_snapshot_name(name)) load_snapshot(stored, name, disk.read(name));
  }
  for (const std::string& name : names) {
    if (const auto number = wal_number(name)) load_wal(stored, *number, disk.read(name));
  }
  return stored;
}

}  // namespace duelcast::raft
