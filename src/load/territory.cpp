#include "load/territory.h"

#include <map>
#include <numeric>
#include <set>

#include "load/battle_ids.h"

namespace duelcast::load {
namespace {

// A battle's part of the ring, over its part of the audience. It matches edges that are half full.
constexpr double kSpread = 32;

}  // namespace

Territory::Territory(const Scenario& scenario, Share share, uint64_t key) : share_(share), arcs_(1) {
  std::set<Rank> group_ends = {scenario.battles.count};
  for (const Event& event : scenario.events) {
    if (!event.is_fault())
      group_ends.insert({scenario.ranks_of(event).first - 1, scenario.ranks_of(event).last});
  }
  const Odds odds = Odds::skewed(scenario.battles.count, scenario.viewers.battle_skew);
  for (const Rank last : group_ends) {
    std::vector<double> shares;
    for (Rank rank = arcs_.size(); rank <= last; ++rank) shares.push_back(odds.share(rank - 1));
    add_group(shares, key);
  }
}

// Of the next ranks.
void Territory::add_group(std::span<const double> shares, uint64_t key) {
  const double sum = std::accumulate(shares.begin(), shares.end(), 0.0);
  std::map<Place, double> steps = {{0, 0}};
  for (const double share : shares) {
    const double width = sum > 0 ? std::min(1.0, kSpread * share / sum) : 0;
    const Place from = std::fmod(place_of_nonce(nonce_of(key, arcs_.size() - 1)) + 1 - width / 2, 1);
    arcs_.push_back({from, width, static_cast<uint32_t>(bends_.size())});
    if (width == 0) continue;
    const double density = share / sum / width;
    steps[from] += density;
    steps[std::fmod(from + width, 1)] -= density;
    if (from + width >= 1) steps[0] += density;
  }
  Bend last;
  std::vector<Bend>& bends = bends_.emplace_back();
  for (const auto& [place, step] : steps) {
    last = {place, last.before + (place - last.place) * last.density, std::max(0.0, last.density + step)};
    bends.push_back(last);
  }
}

uint32_t Territory::part_at(uint32_t group, Place place) const {
  const Bend& bend = *std::prev(std::ranges::upper_bound(bends_[group], place, {}, &Bend::place));
  const double before = bend.before + (place - bend.place) * bend.density;
  return std::min<uint32_t>(before * share_.parts, share_.parts - 1);
}

bool Territory::has(Rank rank, uint64_t draw) const {
  const auto [from, width, group] = arcs_[rank];
  return part_at(group, std::fmod(from + width * Random(draw).unit(), 1)) == share_.part;
}

bool Territory::has_all(Rank rank) const {
  const auto [from, width, group] = arcs_[rank];
  return share_.parts == 1 || (from + width < 1 && part_at(group, from) == share_.part &&
                               part_at(group, from + width) == share_.part);
}

}  // namespace duelcast::load
