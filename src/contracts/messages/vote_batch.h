// The votes for one lane, across battles. The same bytes go from the edge through a relay into the log, and
// two batches joined end to end are a batch. One that travels is answered whole, so its battles are of one
// shard.
//
// A vote is a tag byte, [shard], [serial], its ID, [gift]. The tag has the host in its low five bits, and a
// bit for each optional field. A shard or serial holds until the next, so most votes take 17 bytes. A limited
// vote has a gift of 0, and then its quota. One with an objection or a sender has a gift of 0 and the quota
// Vote::kUnlimited, and then its true gift and quota and those two.
#pragma once

#include "base/hash.h"
#include "base/wire.h"
#include "contracts/model/battle.h"
#include "contracts/model/vote.h"

namespace duelcast {

// Picks one of so many lanes. Every release must pick the same, or a retry could count twice.
inline size_t lane_of(const VoteId& id, uint64_t key, size_t lanes) {
  return (hash64({reinterpret_cast<const char*>(&id), sizeof id}, key) >> 32U) * lanes >> 32U;
}

// All limited votes of one viewer meet in one lane, which counts them.
inline size_t lane_of_vote(const Vote& vote, uint64_t key, size_t lanes) {
  return lane_of(vote.limited() ? VoteId{vote.id.low, 0} : vote.id, key, lanes);
}

struct VoteTag {
  static constexpr uint8_t kHost = 0x1f;
  static constexpr uint8_t kGift = 0x20;
  static constexpr uint8_t kSerial = 0x40;
  static constexpr uint8_t kShard = 0x80;
  static_assert(kHost + 1 == kMaxHosts);
};

// It writes as wire::Writer would, but makes room only once for each vote.
class BatchWriter {
 public:
  void add(const Poll& poll, const Vote& vote) {
    invariant(vote.host < kMaxHosts, "a vote's host was checked");
    uint8_t tag = vote.host;
    if (size_ == 0 || poll.shard != last_.shard) tag |= VoteTag::kShard | VoteTag::kSerial;
    if (poll.serial != last_.serial) tag |= VoteTag::kSerial;
    const bool long_form = vote.objection != Objection::none || vote.sender != 0;
    if (vote.gift != 0 || vote.limited() || long_form) tag |= VoteTag::kGift;
    last_ = poll;
    if (bytes_.size() - size_ < kLongestVote) bytes_.resize(4 * (size_ + kLongestVote));
    char* next = put(&bytes_[size_], tag);
    if ((tag & VoteTag::kShard) != 0) next = put(next, poll.shard);
    if ((tag & VoteTag::kSerial) != 0) next = std::ranges::copy(wire::encode(poll.serial), next).out;
    next = put(next, vote.id);
    if (long_form) {
      next = put(put(next, uint32_t{0}), Vote::kUnlimited);
      next = put(put(put(put(next, vote.gift), vote.quota), vote.objection), vote.sender);
    } else if ((tag & VoteTag::kGift) != 0) {
      next = put(next, vote.gift);
      if (vote.gift == 0) next = put(next, vote.quota);
    }
    size_ = next - bytes_.data();
  }

  size_t size() const { return size_; }
  Bytes take() {
    bytes_.resize(std::exchange(size_, 0));
    return Bytes(std::exchange(bytes_, {}));
  }

 private:
  static constexpr size_t kLongestVote = 1 + sizeof(LogId) + 10 + sizeof(VoteId) +
                                         2 * (sizeof(Vote::gift) + sizeof(Vote::quota)) +
                                         sizeof(Vote::objection) + sizeof(Vote::sender);

  static char* put(char* at, const wire::Raw auto& value) {
    std::memcpy(at, &value, sizeof value);
    return at + sizeof value;
  }

  std::string bytes_;
  size_t size_ = 0;
  Poll last_;
};

// Throws Refusal for a malformed batch.
class BatchReader {
 public:
  explicit BatchReader(std::string_view batch) : reader_(batch) {
    constexpr uint8_t kPoll = VoteTag::kShard | VoteTag::kSerial;
    if (!batch.empty() && (static_cast<uint8_t>(batch[0]) & kPoll) != kPoll) {
      throw Refusal(Code::malformed, "a vote batch does not start with its battle");
    }
  }

  bool done() const { return reader_.rest().empty(); }
  // Sets `poll` and returns true only where the batch names a battle, as it does for its first vote.
  [[gnu::always_inline]] bool read(Poll& poll, Vote& vote) {
    const auto tag = reader_.get<uint8_t>();
    const bool named = (tag & VoteTag::kSerial) != 0;
    if ((tag & VoteTag::kShard) != 0) reader_.get(shard_);
    if (named) {
      poll.shard = shard_;
      reader_.get(poll.serial);
    }
    reader_.get(vote.id);
    vote.host = tag & VoteTag::kHost;
    vote.gift = 0;
    vote.quota = Vote::kUnlimited;
    vote.objection = Objection::none;
    vote.sender = 0;
    if ((tag & VoteTag::kGift) != 0) {
      reader_.get(vote.gift);
      if (vote.gift == 0) reader_.get(vote.quota);
      if (vote.gift == 0 && !vote.limited()) {
        auto long_form = std::tie(vote.gift, vote.quota, vote.objection, vote.sender);
        reader_.get(long_form);
      }
    }
    return named;
  }

 private:
  wire::Reader reader_;
  LogId shard_;
};

struct BatchSummary {
  LogId shard;
  size_t votes = 0;
};

// Checks a batch that came from another node.
inline BatchSummary summarize(std::string_view batch) {
  BatchSummary summary;
  Poll poll;
  Vote vote;
  for (BatchReader reader(batch); !reader.done(); ++summary.votes) {
    if (!reader.read(poll, vote)) continue;
    if (summary.votes == 0) summary.shard = poll.shard;
    if (poll.shard != summary.shard) throw Refusal(Code::malformed, "a vote batch has several shards");
  }
  if (summary.votes == 0) throw Refusal(Code::malformed, "a vote batch is empty");
  return summary;
}

}  // namespace duelcast
