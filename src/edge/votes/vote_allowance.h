#pragma once

#include <absl/container/flat_hash_map.h>
#include <absl/container/flat_hash_set.h>

#include "common/battles/battles.h"
#include "contracts/model/deadlines.h"
#include "edge/load/allowance.h"
#include "runtime/node/node.h"

namespace duelcast {

// An edge's limit on votes: each new vote ID draws on one bucket of its token, whichever connection brings
// it. An ID stays paid for while it keeps being sent, so that an outage's resends crowd out no new vote.
class VoteAllowance {
 public:
  // The bucket holds so much of `viewer_votes_per_s`: all that the longest stop can leave open.
  static constexpr Duration kDepth = deadline::kLongestStop + 2 * deadline::kGrace;
  // Of tokens, and of each generation of IDs. It fills a table of 2^20 slots, so all three take 45 MB at
  // most.
  static constexpr size_t kMostEntries = 900'000;

  explicit VoteAllowance(Node& node);

  // Whether the vote may go to the tally. If not, its answer is `rate_limited`.
  bool admit(uint64_t token, const BattleId& battle, const VoteId& id);
  void expect(uint64_t token) const { tokens_.prefetch(token); }
  // Holds each token to the limit that its battle's stage keeps for all edges together.
  void share(Battles& battles);

 private:
  struct Buckets {
    Allowance new_ids;
    // Bounds the work, and lets a whole backlog be sent again each second.
    Allowance resends;
  };

  Buckets& buckets_of(uint64_t token);
  void sample(uint64_t token, const BattleId& battle, const VoteId& id);
  void age_ids();
  // The half of the tokens that owe least.
  void forget_lightest();
  void sweep();

  Node& node_;
  Battles* battles_ = nullptr;
  // A token whose buckets are full again needs no entry.
  absl::flat_hash_map<uint64_t, Buckets> tokens_;
  // Hashes of the votes that were admitted in this period and the one before. The key keeps voters from
  // choosing IDs that collide, and a collision costs only a vote that is not charged.
  absl::flat_hash_set<uint64_t> paid_;
  absl::flat_hash_set<uint64_t> paid_before_;
  uint64_t key_;
  Timer sweep_{node_, [this] { sweep(); }};
};

}  // namespace duelcast
