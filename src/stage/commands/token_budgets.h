#pragma once

#include <absl/container/flat_hash_set.h>

#include "contracts/messages/stage.h"
#include "runtime/node/node.h"

namespace duelcast::stage {

// Limits each token's votes over all edges together, by the samples that they send. The limit is wide enough
// that chance never brings it down on a token which keeps to one edge's.
class TokenBudgets {
 public:
  explicit TokenBudgets(Node& node) : node_(node) {}

  // Gives what the edges must be told, if anything.
  std::optional<Overdrawn> charge(const Spent& spent);

 private:
  struct Budget {
    Time paid_until;
    Time told = kLongAgo;
  };

  void sweep();

  Node& node_;
  absl::flat_hash_map<uint64_t, Budget> budgets_;
  // A vote that is sent again through other edges is charged once.
  absl::flat_hash_set<uint64_t> seen_;
  absl::flat_hash_set<uint64_t> seen_before_;
  Timer sweep_{node_, [this] { sweep(); }};
};

}  // namespace duelcast::stage
