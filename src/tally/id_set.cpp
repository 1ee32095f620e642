#include "tally/id_set.h"

#include <algorithm>
#include <bit>
#include <cmath>
#include <span>

#include "base/wire.h"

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

IdSet::Counted IdSet::read(const char* record) {
  const auto tag = static_cast<uint8_t>(record[sizeof(VoteId)]);
  Counted counted{static_cast<HostNumber>(tag & kHost), (tag & kGift) != 0, (tag & kUnknown) != 0 ? 0U : 1U};
  if (counted.gift) std::memcpy(&counted.points, record + kRecordBytes, sizeof counted.points);
  return counted;
}

// The index still has the places of dropped records, which lie past the end.
const char* IdSet::match(const Bucket& bucket, const VoteId& id, uint32_t hash) const {
  for (uint32_t slot = 0; slot < kSlots; ++slot) {
    const uint32_t place = bucket.places[slot];
    if (bucket.hashes[slot] != (hash | kUsed) || place >= next_place_) continue;
    const char* record = blocks_[place >> kOffsetBits].bytes.get() + place % (1U << kOffsetBits);
    if (std::memcmp(record, &id, sizeof id) == 0) return record;
  }
  return nullptr;
}

std::string_view IdSet::records_of(size_t block) const {
  const uint32_t used = block + 1 < blocks_.size() ? blocks_[block].used : next_place_ % (1U << kOffsetBits);
  return {blocks_[block].bytes.get(), used};
}

// A block's last byte stays free, so that its end is a place in it.
void IdSet::add_block() {
  static_assert(kLargestBlockBytes <= 1U << kOffsetBits);
  invariant(blocks_.size() < 1U << (32 - kOffsetBits), "an ID set can grow");
  if (!blocks_.empty()) blocks_.back().used = next_place_ % (1U << kOffsetBits);
  const size_t bytes = bytes_of_block(blocks_.size());
  next_place_ = blocks_.size() << kOffsetBits;
  next_record_ = static_cast<char*>(take_block(bytes));
  blocks_.push_back({{next_record_, ReleaseBlock{bytes}}});
  block_room_ = bytes - 1;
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
    pieces.emplace_back(blocks_[block].bytes, records_of(block));
  }
}

std::vector<Gift> IdSet::gifts_in(std::span<const Bytes> pieces,
                                  const std::function<WallMs(uint64_t)>& time_of) {
  std::vector<Gift> gifts;
  uint64_t number = 0;
  for (const Bytes& piece : pieces) {
    for (std::string_view records = piece.view(); !records.empty();
         ++number, records.remove_prefix(bytes_of(records[sizeof(VoteId)]))) {
      const Counted counted = read(&records.front());
      if (counted.gift || counted.points == 0)
        gifts.push_back({wire::decode<VoteId>(records), counted.host, counted.points, {}, time_of(number)});
    }
  }
  return gifts;
}

void IdSet::insert_records(std::string_view records, uint32_t unknown,
                           const std::function<void(const VoteId& id, uint32_t round)>& limited) {
  struct Record {
    VoteId id;
    uint8_t tag = 0;
    uint32_t tail = 0;
    uint32_t hash = 0;
  };
  std::array<Record, 32> room;
  for (wire::Reader reader(records); !reader.rest().empty();) {
    size_t count = 0;
    for (; count < room.size() && !reader.rest().empty(); ++count) {
      Record& record = room[count];
      reader.get(record.id);
      reader.get(record.tag);
      if (bytes_of(record.tag) > kRecordBytes) reader.get(record.tail);
      if ((record.tag & kLimited) != 0 && limited) limited(record.id, record.tail);
      if ((unknown >> (record.tag & kHost) & 1U) != 0) record.tag |= kUnknown;
      record.hash = prepare(record.id);
    }
    for (const Record& record : std::span(room).first(count))
      add(record.id, record.hash, record.tag, record.tail);
  }
}

void IdSet::drop_newest(const std::function<bool(const Counted&)>& drop) {
  while (!blocks_.empty()) {
    const std::string_view records = records_of(blocks_.size() - 1);
    std::vector<uint32_t> offsets;
    for (uint32_t at = 0; at < records.size(); at += bytes_of(records[at + sizeof(VoteId)]))
      offsets.push_back(at);
    for (; !offsets.empty(); offsets.pop_back()) {
      if (!drop(read(&records[offsets.back()]))) return;
      next_place_ = (blocks_.size() - 1) << kOffsetBits | offsets.back();
      --size_;
    }
    blocks_.pop_back();
    if (!blocks_.empty()) next_place_ = (blocks_.size() - 1) << kOffsetBits | blocks_.back().used;
  }
}

}  // namespace duelcast
