#include "load/territory.h"

#include <set>

namespace duelcast::load {

Territory::Territory(const Scenario& scenario, Share share) : share_(share), stretches_(1) {
  std::set<Rank> group_ends = {scenario.battles.count};
  for (const Event& event : scenario.events) {
    if (!event.is_fault())
      group_ends.insert({scenario.ranks_of(event).first - 1, scenario.ranks_of(event).last});
  }
  const Odds odds = Odds::skewed(scenario.battles.count, scenario.viewers.battle_skew);
  for (const Rank last : group_ends) {
    const Rank first = stretches_.size();
    double group = 0;
    for (Rank rank = first; rank <= last; ++rank) group += odds.share(rank - 1);
    double point = 0;
    for (Rank rank = first; rank <= last; ++rank) {
      const double width = group > 0 ? odds.share(rank - 1) / group * share.parts : 0;
      stretches_.push_back({point, point + width});
      point += width;
    }
  }
}

bool Territory::has(Rank rank, uint64_t draw) const {
  const auto [from, until] = stretches_[rank];
  return part_at(std::lerp(from, until, Random(draw).unit())) == share_.part;
}

bool Territory::has_all(Rank rank) const {
  return part_at(stretches_[rank].from) == share_.part && part_at(stretches_[rank].until) == share_.part;
}

}  // namespace duelcast::load
