#include "edge/votes/vote_allowance.h"

#include "base/hash.h"

namespace duelcast {
namespace {

// Several retries long.
constexpr Duration kPeriod = deadline::kGrace;

}  // namespace

VoteAllowance::VoteAllowance(Node& node) : node_(node), key_(node.world().random()) {
  node.metrics().gauge("voting_tokens", "Viewers' tokens that have voted lately",
                       [this] { return tokens_.size(); });
}

bool VoteAllowance::admit(uint64_t token, const BattleId& battle, const VoteId& id) {
  uint64_t vote = key_;
  for (const uint64_t part : {token, std::bit_cast<uint64_t>(battle.shard), battle.nonce, id.low, id.high})
    vote = mix64(vote, part);

  const uint64_t per_s = node_.settings().viewer_votes_per_s;
  Buckets& buckets = buckets_of(token);
  const bool paid = paid_.contains(vote) || paid_before_.contains(vote);
  const bool taken = paid ? buckets.resends.take(node_.now(), per_s * (kDepth / 1s))
                          : buckets.new_ids.take(node_.now(), per_s, kDepth);
  if (!taken) return false;
  if (paid_.size() >= kMostEntries) age_ids();
  paid_.insert(vote);
  if (!paid && battles_ != nullptr) sample(token, battle, id);
  return true;
}

void VoteAllowance::share(Battles& battles) {
  battles_ = &battles;
  battles.hear_overdrawn([this](const stage::Overdrawn& news) {
    buckets_of(news.token).new_ids.owe_until(node_.now() + kDepth + news.wait_ms * 1ms);
  });
}

VoteAllowance::Buckets& VoteAllowance::buckets_of(uint64_t token) {
  if (tokens_.size() >= kMostEntries && !tokens_.contains(token)) forget_lightest();
  if (!sweep_.pending()) sweep_.set_in(kPeriod);
  return tokens_[token];
}

// No client knows the ballot's key, so none can choose IDs that are never picked.
void VoteAllowance::sample(uint64_t token, const BattleId& battle, const VoteId& id) {
  const Battle* copy = battles_->find(battle);
  if (copy == nullptr) return;
  const uint64_t vote = mix64(mix64(mix64(copy->ballot.key, token), id.low), id.high);
  if (vote % stage::Spent::kVotes == 0) battles_->spend({battle, token, vote});
}

void VoteAllowance::age_ids() { paid_before_ = std::exchange(paid_, {}); }

void VoteAllowance::forget_lightest() {
  const auto rank = [](const auto& entry) {
    return std::pair(std::max(entry.second.new_ids.paid_until(), entry.second.resends.paid_until()),
                     entry.first);
  };
  std::vector<std::pair<Time, uint64_t>> ranks;
  ranks.reserve(tokens_.size());
  std::ranges::transform(tokens_, std::back_inserter(ranks), rank);
  const auto middle = ranks.begin() + std::ssize(ranks) / 2;
  std::ranges::nth_element(ranks, middle);
  absl::erase_if(tokens_, [&](const auto& entry) { return rank(entry) < *middle; });
  tokens_.rehash(0);
}

void VoteAllowance::sweep() {
  age_ids();
  absl::erase_if(tokens_, [now = node_.now()](const auto& entry) {
    return entry.second.new_ids.unused(now) && entry.second.resends.unused(now);
  });
  tokens_.rehash(0);
  if (!tokens_.empty() || !paid_before_.empty()) sweep_.set_in(kPeriod);
}

}  // namespace duelcast
