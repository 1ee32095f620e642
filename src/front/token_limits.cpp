#include "front/token_limits.h"

#include "base/hash.h"

namespace duelcast::front {

TokenLimits::TokenLimits(Node& node)
    : node_(node),
      limited_(node.metrics().counter("http_votes_limited_total", "HTTP votes over their token's rate.")),
      sweep_(node, [this] { sweep(); }) {
  node.metrics().gauge("http_voters", "Tokens that have voted over HTTP lately.",
                       [this] { return votes_.size(); });
}

bool TokenLimits::take_vote(std::string_view token) {
  // Only the signed part counts, so that another spelling of the signature makes no other voter.
  const std::string_view signed_part = token.substr(0, token.find('.', token.find('.') + 1));
  const bool taken = votes_[hash64(signed_part)].take(node_.now(), node_.settings().viewer_votes_per_s);
  if (!taken) ++limited_;
  sweep_.set_by(node_.now() + Allowance::kBurst);
  return taken;
}

void TokenLimits::sweep() {
  absl::erase_if(votes_, [now = node_.now()](const auto& entry) { return entry.second.unused(now); });
  if (!votes_.empty()) sweep_.set_in(Allowance::kBurst);
}

}  // namespace duelcast::front
