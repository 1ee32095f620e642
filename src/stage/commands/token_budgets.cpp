#include "stage/commands/token_budgets.h"

#include "contracts/model/deadlines.h"

namespace duelcast::stage {
namespace {

// As multiples of an edge's rate.
constexpr uint32_t kRate = 2;
// Of that rate, which is four times an edge's burst.
constexpr Duration kBurst = 140s;
// So that a token whose samples are rare is not stopped by chance.
constexpr int kLeastSamples = 32;
constexpr Duration kTellEvery = 500ms;
constexpr Duration kLongestWait = 60s;
// A viewer sends a vote again for no longer than this.
constexpr Duration kSweepEvery = deadline::kLongestStop + 2 * deadline::kGrace;

}  // namespace

std::optional<Overdrawn> TokenBudgets::charge(const Spent& spent) {
  if (!sweep_.pending()) sweep_.set_in(kSweepEvery);
  if (!seen_.insert(spent.vote).second || seen_before_.contains(spent.vote)) return {};
  const Time now = node_.now();
  const Duration price =
      Duration(1s) * Spent::kVotes / (int64_t{kRate} * std::max(node_.settings().viewer_votes_per_s, 1U));
  Budget& budget = budgets_[spent.token];
  budget.paid_until = std::max(budget.paid_until, now) + price;
  const Duration over = budget.paid_until - now - std::max(kBurst, kLeastSamples * price);
  if (over <= 0s || now < budget.told + kTellEvery) return {};
  budget.told = now;
  return Overdrawn{spent.battle, spent.token,
                   static_cast<uint32_t>(std::clamp(over, kTellEvery, kLongestWait) / 1ms)};
}

void TokenBudgets::sweep() {
  seen_before_ = std::exchange(seen_, {});
  absl::erase_if(budgets_, [now = node_.now()](const auto& entry) { return entry.second.paid_until <= now; });
  if (!budgets_.empty() || !seen_before_.empty()) sweep_.set_in(kSweepEvery);
}

}  // namespace duelcast::stage
