#include "tally/refusals.h"

namespace duelcast {
namespace {

// A battle may hold one part in so many of the free room, and a viewer of what the battle has left.
constexpr size_t kBattleShares = 2;
constexpr size_t kViewerShares = 64;

}  // namespace

std::optional<Verdict> Refusals::find(const Poll& poll, const Vote& vote) const {
  const auto battle = battles_.find(poll);
  if (battle == battles_.end()) return std::nullopt;
  const auto binding = [&](uint32_t sender) -> std::optional<Verdict> {
    const auto place = battle->second.places.find({vote.id, sender});
    if (place == battle->second.places.end()) return std::nullopt;
    const tally::Refused& refused = battle->second.all[place->second];
    if (refused.objection == Objection::no_host && vote.host < refused.host) return std::nullopt;
    return verdict_on(refused.objection);
  };
  const std::optional<Verdict> for_all = binding(0);
  return for_all || vote.sender == 0 ? for_all : binding(vote.sender);
}

bool Refusals::has_room(const Poll& poll, uint32_t sender) const {
  const size_t share = (kMost - size_) / kBattleShares;
  const auto battle = battles_.find(poll);
  if (battle == battles_.end()) return share > 0;
  const size_t left = share - std::min(share, battle->second.all.size());
  const auto own = battle->second.by_sender.find(sender);
  if (sender == 0 || own == battle->second.by_sender.end()) return left > 0;
  return own->second < left / kViewerShares;
}

bool Refusals::has_room_to_withdraw(const Poll& poll) const {
  const auto battle = battles_.find(poll);
  return (battle != battles_.end() ? battle->second.all.size() : 0) < kMost - size_;
}

void Refusals::add(const Poll& poll, const tally::Refused& refused) {
  OfBattle& battle = battles_[poll];
  const uint32_t bound = refused.objection == Objection::other_room ? refused.sender : 0;
  battle.places[{refused.id, bound}] = battle.all.size();
  battle.all.push_back(refused);
  ++battle.by_sender[refused.sender];
  ++size_;
}

void Refusals::drop(const Poll& poll) {
  if (const auto battle = battles_.extract(poll)) size_ -= battle.mapped().all.size();
}

std::vector<tally::Refused> Refusals::of(const Poll& poll) const {
  const auto battle = battles_.find(poll);
  return battle != battles_.end() ? battle->second.all : std::vector<tally::Refused>();
}

}  // namespace duelcast
