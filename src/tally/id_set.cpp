#include "tally/id_set.h"

#include <algorithm>
#include <bit>
#include <cmath>
#include <span>

#include "base/error.h"

namespace duelcast {
namespace {

// Parts split while the load of the unsplit ones climbs from the first of these to the second. The wider the
// span, the more evenly growth takes new memory.
constexpr double kFirstSplitLoad = 0.55;
constexpr double kLastSplitLoad = 0.78;
constexpr double kDoublingLoad = 0.7;

// Every second block doubles.
size_t bytes_of_block(size_t number) {
  return std::min(kLargestBlockBytes, 2 * kSmallestBlockBytes << std::min<size_t>(number / 2, 16));
}

}  // namespace

// Builds a part from entries that are known to differ.
class IdSet::Filler {
 public:
  explicit Filler(uint32_t bucket_mask) : mask_(bucket_mask) {
    const size_t bytes = (mask_ + 1) * sizeof(Bucket);
    part_ = {static_cast<Bucket*>(std::memset(take_block(bytes), 0, bytes)), {bytes}};
  }

  void add(uint32_t hash, uint32_t place) {
    uint32_t number = hash & mask_;
    while (used_[number] == kSlots) number = (number + 1) & mask_;
    const uint32_t slot = used_[number]++;
    part_[number].hashes[slot] = hash;
    part_[number].places[slot] = place;
  }

  // Hands each entry of `from` to the filler that `choose` gives for its hash.
  static void deal(const Block<Bucket>& from, auto choose) {
    const std::span buckets(from.get(), from.get_deleter().bytes / sizeof(Bucket));
    for (const Bucket& bucket : buckets) {
      for (uint32_t slot = 0; slot < kSlots && bucket.hashes[slot] != 0; ++slot) {
        choose(bucket.hashes[slot]).add(bucket.hashes[slot], bucket.places[slot]);
      }
    }
  }

  Block<Bucket> finish() { return std::move(part_); }

 private:
  static_assert(sizeof(Bucket) == kSmallestBlockBytes && sizeof(Bucket) << kBucketBits == kLargestBlockBytes);

  uint32_t mask_;
  Block<Bucket> part_;
  std::array<uint16_t, 1U << kBucketBits> used_{};
};

HostNumber IdSet::match(const Bucket& bucket, const VoteId& id, uint32_t hash) const {
  for (uint32_t slot = 0; slot < kSlots; ++slot) {
    if (bucket.hashes[slot] != (hash | kUsed)) continue;
    const uint32_t place = bucket.places[slot];
    const char* record = blocks_[place >> kRecordBits].get() + place % (1U << kRecordBits) * kRecordBytes;
    if (std::memcmp(record, &id, sizeof id) == 0) return static_cast<HostNumber>(record[sizeof id]);
  }
  return kNoHost;
}

void IdSet::add_block() {
  static_assert(kLargestBlockBytes / kRecordBytes < 1U << kRecordBits);
  invariant(blocks_.size() < 1U << (31 - kRecordBits), "an ID set can grow");
  const size_t bytes = bytes_of_block(blocks_.size());
  next_place_ = blocks_.size() << kRecordBits;
  next_record_ = blocks_.emplace_back(static_cast<char*>(take_block(bytes)), ReleaseBlock{bytes}).get();
  block_room_ = bytes / kRecordBytes;
}

void IdSet::grow() {
  constexpr uint32_t kFullMask = (1U << kBucketBits) - 1;
  bucket_mask_ < kFullMask ? double_only_part() : split_next_part();
  const double unsplit = std::bit_floor(parts_.size());
  const double progress = static_cast<double>(parts_.size()) / unsplit - 1;
  const double load =
      bucket_mask_ < kFullMask ? kDoublingLoad : std::lerp(kFirstSplitLoad, kLastSplitLoad, progress);
  grow_at_ = std::max<uint32_t>(size_ + 1, load * unsplit * (bucket_mask_ + 1) * kSlots);
}

void IdSet::double_only_part() {
  bucket_mask_ = parts_.empty() ? 0 : 2 * bucket_mask_ + 1;
  parts_.resize(1);
  Filler filler(bucket_mask_);
  Filler::deal(parts_[0], [&](uint32_t /*hash*/) -> Filler& { return filler; });
  parts_[0] = filler.finish();
  only_part_ = parts_[0].get();
}

void IdSet::split_next_part() {
  const uint32_t bit = std::bit_floor(parts_.size());
  Block<Bucket>& part = parts_[parts_.size() - bit];
  std::array halves = {Filler(bucket_mask_), Filler(bucket_mask_)};
  Filler::deal(part, [&](uint32_t hash) -> Filler& {
    return halves[static_cast<size_t>((hash >> kBucketBits & bit) != 0)];
  });
  part = halves[0].finish();
  parts_.push_back(halves[1].finish());
  part_mask_ = 2 * bit - 1;
}

void IdSet::share_records(std::vector<Bytes>& pieces) const {
  for (size_t block = 0; block < blocks_.size(); ++block) {
    const size_t records =
        bytes_of_block(block) / kRecordBytes - (block + 1 == blocks_.size() ? block_room_ : 0);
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
    for (size_t i = 0; i < count; ++i) {
      insert(ids[i], hashes[i], static_cast<HostNumber>(records[i * kRecordBytes + sizeof(VoteId)]));
    }
    records.remove_prefix(count * kRecordBytes);
  }
}

}  // namespace duelcast
