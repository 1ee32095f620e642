// An exact set of vote IDs, each with its host, that grows without a pause.
//
// The records lie in append-only blocks, each twice the size of the last, which snapshots share. A table
// with linear probing finds them. A slot holds 32 bits of hash and a record's number, so growing reads no
// record. The hash's top bits pick the slot, so the table doubles in one sweep from end to end, a little
// with each insert, and an ID's place in that sweep tells which of the two tables has it.
#pragma once

#include <vector>

#include "base/bytes.h"
#include "base/hash.h"
#include "model/ids.h"

namespace duelcast {

class IdSet {
 public:
  // The ID, then the host's number.
  static constexpr size_t kRecordBytes = sizeof(VoteId) + 1;

  // Voters who do not know `key` cannot choose IDs that collide. No result depends on it.
  explicit IdSet(uint64_t key) : key_(key) {}

  // Gives the hash for the next two calls, and starts to load the memory that they need. Prepare some dozens
  // of IDs before using the first, so that the loads overlap.
  uint32_t prepare(const VoteId& id) const;
  // Both give the host that the ID already had, or kNoHost.
  HostNumber find(const VoteId& id, uint32_t hash) const;
  HostNumber insert(const VoteId& id, uint32_t hash, HostNumber host);

  size_t size() const { return size_; }
  // Appends the records so far, without copying. Later inserts leave those bytes alone.
  void share_records(std::vector<Bytes>& pieces) const;
  // Inserts the records of one such piece.
  void insert_records(std::string_view records);

 private:
  struct Table {
    std::shared_ptr<uint64_t[]> slots;
    uint32_t bits = 0;

    size_t capacity() const { return size_t{1} << bits; }
    size_t home(uint32_t hash) const { return uint64_t{hash} >> (32 - bits); }
    size_t wrap(size_t place) const { return place & (capacity() - 1); }
  };

  const Table& table_for(uint32_t hash) const;
  // The slot that has the ID, or the empty one where it belongs.
  uint64_t& probe(const VoteId& id, uint32_t hash) const;
  const char* record_of(uint64_t slot) const;
  void append(const VoteId& id, HostNumber host);
  void start_growing();
  void sweep();
  void release_swept(size_t last_stop);

  uint64_t key_;
  Table table_;
  // While growing: the smaller table, of which `swept_` slots from `sweep_start_` on have moved.
  Table old_;
  uint32_t sweep_start_ = 0;
  uint32_t swept_ = 0;
  uint32_t size_ = 0;
  uint32_t grow_at_ = 0;
  uint32_t block_room_ = 0;
  char* next_record_ = nullptr;
  std::vector<std::shared_ptr<char[]>> blocks_;
};

}  // namespace duelcast
