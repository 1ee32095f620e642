#pragma once

#include <absl/container/flat_hash_set.h>

#include "base/hash.h"
#include "contracts/messages/vote_batch.h"

namespace duelcast {

// Votes that a lane's leader has taken into entries, and has yet to apply. A sender cannot tell a slow disk
// from a broken way, and its copies would make that disk slower still. It keeps hashes, so it may seldom name
// a vote that it lacks.
class PendingVotes {
 public:
  void add(std::string_view batch) {
    for_each(batch, [this](const Poll& poll, const Vote& vote) { hashes_.insert(hash_of(poll, vote)); });
  }
  void remove(std::string_view batch) {
    for_each(batch, [this](const Poll& poll, const Vote& vote) { hashes_.erase(hash_of(poll, vote)); });
    if (hashes_.empty()) hashes_ = {};
  }

  // The batch goes back to its sender. Its votes that have not counted are never left out again, or two
  // batches that share refused votes could send each other back for ever.
  void note_returned(std::string_view batch, std::span<const VoteAnswer> answers) {
    if (returned_.size() > kMostReturned) returned_.clear();
    auto next = answers.begin();
    for_each(batch, [&](const Poll& poll, const Vote& vote) {
      if (!next++->saved()) returned_.insert(hash_of(poll, vote));
    });
  }

  // `batch` has the votes whose answer is Verdict::retry. Gives those that need an entry, and answers the
  // others with `mark`.
  Bytes sift(std::string_view batch, std::span<VoteAnswer> answers, VoteAnswer mark) const {
    BatchWriter others;
    auto next = answers.begin();
    for_each(batch, [&](const Poll& poll, const Vote& vote) {
      next = std::ranges::find(next, answers.end(), Verdict::retry, &VoteAnswer::verdict);
      const uint64_t hash = hash_of(poll, vote);
      hashes_.contains(hash) && !returned_.contains(hash) ? void(*next = mark) : others.add(poll, vote);
      ++next;
    });
    return others.take();
  }

 private:
  // Forgetting them costs their batches one more return.
  static constexpr size_t kMostReturned = 200'000;

  static uint64_t hash_of(const Poll& poll, const Vote& vote) {
    return mix64(mix64(vote.id.low, vote.id.high), mix64(std::bit_cast<uint64_t>(poll.shard), poll.serial));
  }
  template <class Visit>
  static void for_each(std::string_view batch, const Visit& visit) {
    Poll poll;
    Vote vote;
    for (BatchReader reader(batch); !reader.done(); visit(poll, vote)) reader.read(poll, vote);
  }

  absl::flat_hash_set<uint64_t> hashes_;
  absl::flat_hash_set<uint64_t> returned_;
};

}  // namespace duelcast
