// An exact set of vote IDs, each with what it counted, that grows without a pause and throws no memory away.
//
// The records lie in append-only blocks, which snapshots share. An index finds them. Its buckets are a cache
// line each, and hold 32 bits of hash beside each record's place, so growing reads no record. A small index
// doubles. From 64 KB on it grows by linear hashing: its parts, of that size each, split in two one by one.
#pragma once

#include <array>
#include <cstring>
#include <functional>
#include <vector>

#include "base/bytes.h"
#include "base/hash.h"
#include "contracts/model/gift.h"
#include "tally/blocks.h"

namespace duelcast {

class IdSet {
 public:
  // The ID, then a tag with the host's number. A gift's points follow, or a limited vote's round.
  static constexpr size_t kRecordBytes = sizeof(VoteId) + 1;

  struct Counted {
    // kNoHost if the ID is new.
    HostNumber host = kNoHost;
    bool gift = false;
    // 0 if they are not known.
    uint32_t points = 0;
  };

  // Voters who do not know `key` cannot choose IDs that collide. No result depends on it.
  explicit IdSet(uint64_t key) : key_(key) {}

  // Gives the hash for the next two calls, and starts to load the memory that they need. Prepare some dozens
  // of IDs before using the first, so that the loads overlap.
  uint32_t prepare(const VoteId& id) const {
    const uint32_t hash = mix64(mix64(key_, id.low), id.high) >> 32U;
    if (size_ > 0) {
      // Up to a quarter of the buckets have overflowed into the next.
      const Bucket* const part = part_for(hash);
      __builtin_prefetch(part + (hash & bucket_mask_), 0, 2);
      __builtin_prefetch(part + ((hash + 1) & bucket_mask_), 0, 2);
    }
    __builtin_prefetch(next_record_, 1);
    return hash;
  }

  // Both give what the ID had counted already.
  Counted find(const VoteId& id, uint32_t hash) const {
    const char* record = size_ == 0 ? nullptr : probe(id, hash).record;
    return record == nullptr ? Counted() : read(record);
  }
  Counted insert(const VoteId& id, uint32_t hash, HostNumber host, uint32_t gift = 0) {
    return add(id, hash, gift == 0 ? host : host | kGift, gift);
  }
  Counted insert_limited(const VoteId& id, uint32_t hash, HostNumber host, uint32_t round) {
    return add(id, hash, host | kLimited, round);
  }

  size_t size() const { return size_; }
  // Appends the records so far, without copying. Later inserts leave those bytes alone.
  void share_records(std::vector<Bytes>& pieces) const;
  // The gifts among all a set's records, and those that may be gifts. `time_of` takes a record's number.
  static std::vector<Gift> gifts_in(std::span<const Bytes> pieces,
                                    const std::function<WallMs(uint64_t)>& time_of);
  // Inserts the records of one such piece. Format 1 kept no points, so `unknown` has a bit for each host
  // whose votes may have been gifts. Each limited vote is shown to `limited`.
  void insert_records(std::string_view records, uint32_t unknown = 0,
                      const std::function<void(const VoteId& id, uint32_t round)>& limited = {});
  // Offers the records from the newest on, and drops them until `drop` declines one. No insert may follow.
  void drop_newest(const std::function<bool(const Counted&)>& drop);

 private:
  static constexpr uint32_t kSlots = 8;
  static constexpr uint32_t kUsed = 1U << 31U;
  // A hash's low bits pick the bucket, and the next ones the part.
  static constexpr uint32_t kBucketBits = 10;
  // A place is a block's number, and then these bits for the record's offset in it.
  static constexpr uint32_t kOffsetBits = 16;
  static constexpr uint32_t kLongestRecord = kRecordBytes + sizeof(uint32_t);
  // A tag's bits.
  static constexpr uint8_t kHost = 0x1f;
  static constexpr uint8_t kGift = 0x20;
  static constexpr uint8_t kUnknown = 0x40;
  static constexpr uint8_t kLimited = 0x80;

  // It fills from the front, and overflows into the next bucket of its part.
  struct Bucket {
    std::array<uint32_t, kSlots> hashes;
    std::array<uint32_t, kSlots> places;
  };
  struct RecordBlock {
    std::shared_ptr<char[]> bytes;
    // Set once it is full.
    uint32_t used = 0;
  };
  // The ID's record, or else the free slot where it belongs.
  struct Probe {
    const char* record = nullptr;
    uint32_t slot = 0;
    Bucket* bucket = nullptr;
  };
  class Filler;

  Bucket* part_for(uint32_t hash) const {
    if (part_mask_ == 0) return only_part_;
    const uint32_t part = hash >> kBucketBits & part_mask_;
    return parts_[part & (part_mask_ >> static_cast<uint32_t>(part >= parts_.size()))].get();
  }

  Probe probe(const VoteId& id, uint32_t hash) const {
    Bucket* const part = part_for(hash);
    for (uint32_t number = hash;; ++number) {
      Bucket& bucket = part[number & bucket_mask_];
      // One sum without branches: the used slots in its low byte, and above that those with this hash.
      uint32_t sum = 0;
      for (const uint32_t other : bucket.hashes) sum += (other >> 31U) + (other == (hash | kUsed) ? 256 : 0);
      if (sum > kSlots) {
        if (const char* record = match(bucket, id, hash)) return {record};
        sum %= 256;
      }
      if (sum < kSlots) return {nullptr, sum, &bucket};
    }
  }

  Counted add(const VoteId& id, uint32_t hash, uint8_t tag, uint32_t tail) {
    if (size_ == grow_at_) grow();
    const Probe found = probe(id, hash);
    if (found.record != nullptr) return read(found.record);
    if (block_room_ < kLongestRecord) add_block();
    std::memcpy(next_record_, &id, sizeof id);
    next_record_[sizeof id] = static_cast<char>(tag);
    std::memcpy(next_record_ + kRecordBytes, &tail, sizeof tail);
    found.bucket->hashes[found.slot] = hash | kUsed;
    found.bucket->places[found.slot] = next_place_;
    const uint32_t bytes = bytes_of(tag);
    next_record_ += bytes;
    next_place_ += bytes;
    block_room_ -= bytes;
    ++size_;
    return {};
  }

  static uint32_t bytes_of(uint8_t tag) {
    return (tag & (kGift | kLimited)) != 0 ? kLongestRecord : kRecordBytes;
  }
  static Counted read(const char* record);
  const char* match(const Bucket& bucket, const VoteId& id, uint32_t hash) const;
  std::string_view records_of(size_t block) const;
  void add_block();
  void grow();
  void double_only_part();
  void split_next_part();

  // An insert into a small set reads only the members before `parts_`, which fit in a cache line.
  uint64_t key_;
  Bucket* only_part_ = nullptr;
  char* next_record_ = nullptr;
  uint32_t next_place_ = 0;
  uint32_t block_room_ = 0;
  uint32_t size_ = 0;
  uint32_t grow_at_ = 0;
  uint32_t bucket_mask_ = 0;
  uint32_t part_mask_ = 0;
  std::vector<Block<Bucket>> parts_;
  std::vector<RecordBlock> blocks_;
};

}  // namespace duelcast
