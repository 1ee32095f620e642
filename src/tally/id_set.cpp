#include "tally/id_set.h"

#include <algorithm>
#include <array>
#include <bit>
#include <cstring>

#include "base/error.h"
#include "tally/pages.h"

namespace duelcast {
namespace {

constexpr uint32_t kFirstTableBits = 4;
constexpr size_t kFirstBlockRecords = 8;
// Six slots move for each insert, so the old table takes in a sixth of its capacity before it is gone. A
// faster sweep touches fresh memory faster than the system supplies it.
constexpr size_t kSweepEvery = 16;
constexpr size_t kSweepSlots = 6 * kSweepEvery;

// From 1/2 to 2/3, so that lanes which fill at the same rate do not all grow at once.
size_t growth_point(size_t capacity, uint64_t key) { return capacity * (64 + key % 22) / 128; }

size_t records_in(size_t block) { return kFirstBlockRecords << block; }
size_t records_before(size_t block) { return records_in(block) - kFirstBlockRecords; }
uint32_t hash_in(uint64_t slot) { return slot >> 32U; }
HostNumber host_in(const char* record) { return static_cast<HostNumber>(record[sizeof(VoteId)]); }

}  // namespace

inline const IdSet::Table& IdSet::table_for(uint32_t hash) const {
  return old_.slots && old_.wrap(old_.home(hash) - sweep_start_) >= swept_ ? old_ : table_;
}

inline const char* IdSet::record_of(uint64_t slot) const {
  const size_t number = static_cast<uint32_t>(slot) - 1;
  const size_t block = std::bit_width(number / kFirstBlockRecords + 1) - 1;
  return blocks_[block].get() + (number - records_before(block)) * kRecordBytes;
}

inline uint64_t& IdSet::probe(const VoteId& id, uint32_t hash) const {
  const Table& table = table_for(hash);
  for (size_t place = table.home(hash);; place = table.wrap(place + 1)) {
    uint64_t& slot = table.slots.get()[place];
    if (slot == 0 || (hash_in(slot) == hash && std::memcmp(record_of(slot), &id, sizeof id) == 0))
      return slot;
  }
}

uint32_t IdSet::prepare(const VoteId& id) const {
  const uint32_t hash = hash64({reinterpret_cast<const char*>(&id), sizeof id}, key_) >> 32U;
  if (size_ > 0) {
    const Table& table = table_for(hash);
    const size_t home = table.home(hash);
    __builtin_prefetch(table.slots.get() + home, 1);
    __builtin_prefetch(table.slots.get() + table.wrap(home + 4), 1);
    __builtin_prefetch(next_record_, 1);
  }
  return hash;
}

HostNumber IdSet::find(const VoteId& id, uint32_t hash) const {
  const uint64_t slot = size_ == 0 ? 0 : probe(id, hash);
  return slot == 0 ? kNoHost : host_in(record_of(slot));
}

HostNumber IdSet::insert(const VoteId& id, uint32_t hash, HostNumber host) {
  if (size_ == grow_at_) start_growing();
  uint64_t& slot = probe(id, hash);
  if (slot != 0) return host_in(record_of(slot));
  append(id, host);
  slot = uint64_t{hash} << 32U | size_;
  if (old_.slots && size_ % kSweepEvery == 0) sweep();
  return kNoHost;
}

inline void IdSet::append(const VoteId& id, HostNumber host) {
  if (block_room_ == 0) {
    block_room_ = records_in(blocks_.size());
    blocks_.push_back(std::static_pointer_cast<char[]>(zeroed_pages(block_room_ * kRecordBytes)));
    next_record_ = blocks_.back().get();
  }
  std::memcpy(next_record_, &id, sizeof id);
  next_record_[sizeof id] = static_cast<char>(host);
  next_record_ += kRecordBytes;
  --block_room_;
  ++size_;
}

void IdSet::start_growing() {
  invariant(!old_.slots && table_.bits < 31, "an ID set can grow");
  old_ = std::move(table_);
  table_.bits = std::max(kFirstTableBits, old_.bits + 1);
  table_.slots = std::static_pointer_cast<uint64_t[]>(zeroed_pages(table_.capacity() * sizeof(uint64_t)));
  grow_at_ = growth_point(table_.capacity(), key_);
  if (!old_.slots) return;
  sweep_start_ = std::find(old_.slots.get(), old_.slots.get() + old_.capacity(), 0) - old_.slots.get();
  swept_ = 0;
  // Before any insert can fill that slot with an ID whose home is swept last.
  sweep();
}

// Starts and stops only at an empty slot, so no run of probes is left half in each table. The last run may
// reach past the start, which is why moved slots are cleared.
void IdSet::sweep() {
  uint64_t* const from = old_.slots.get();
  uint64_t* const to = table_.slots.get();
  const size_t enough = std::min(swept_ + kSweepSlots, old_.capacity());
  size_t swept = swept_;
  for (;; ++swept) {
    const uint64_t slot = std::exchange(from[old_.wrap(sweep_start_ + swept)], 0);
    if (slot == 0) {
      if (swept >= enough) break;
      continue;
    }
    size_t place = table_.home(hash_in(slot));
    while (to[place] != 0) place = table_.wrap(place + 1);
    to[place] = slot;
  }
  release_swept(sweep_start_ + std::exchange(swept_, swept));
}

// The page that the sweep has just left goes back at once, for the new table to take. The page where it
// started stays, since the last run reaches into it.
void IdSet::release_swept(size_t last_stop) {
  constexpr size_t kPageSlots = kHugePageBytes / sizeof(uint64_t);
  const size_t page = last_stop / kPageSlots;
  if (swept_ >= old_.capacity()) {
    old_ = {};
  } else if ((sweep_start_ + swept_) / kPageSlots > page &&
             page * kPageSlots >= sweep_start_ + kPageSlots / 2) {
    release_page(old_.slots.get() + old_.wrap(page * kPageSlots));
  }
}

void IdSet::share_records(std::vector<Bytes>& pieces) const {
  for (size_t block = 0; block < blocks_.size(); ++block) {
    const size_t records = std::min(records_in(block), size_ - records_before(block));
    pieces.emplace_back(blocks_[block], std::string_view(blocks_[block].get(), records * kRecordBytes));
  }
}

void IdSet::insert_records(std::string_view records) {
  std::array<VoteId, 32> ids;
  std::array<uint32_t, ids.size()> hashes{};
  while (records.size() >= kRecordBytes) {
    const size_t count = std::min(ids.size(), records.size() / kRecordBytes);
    for (size_t i = 0; i < count; ++i) {
      std::memcpy(static_cast<void*>(&ids[i]), &records[i * kRecordBytes], sizeof(VoteId));
      hashes[i] = prepare(ids[i]);
    }
    for (size_t i = 0; i < count; ++i) insert(ids[i], hashes[i], host_in(&records[i * kRecordBytes]));
    records.remove_prefix(count * kRecordBytes);
  }
}

}  // namespace duelcast
