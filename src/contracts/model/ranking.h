// Who leads a battle and by how much, for its bars and its headline.
#pragma once

#include <bit>

#include "contracts/model/battle.h"

namespace duelcast {

struct Ranking {
  // The total of each host's side, by host number.
  std::vector<uint64_t> totals;
  // The hosts who would win now, by the rule that names the winners.
  HostSet front = 0;
  // The first of them, if they are all on one side.
  std::optional<HostNumber> leader{};
  // Their total, and the highest of any other side that is shown. After a forfeit `second` can be higher.
  uint64_t first = 0;
  uint64_t second = 0;

  // It is 0 unless the leader is ahead of every side that is shown.
  uint64_t margin() const { return leader && first > second ? first - second : 0; }
};

// Hosts who can win count as shown.
inline Ranking rank_sides(std::span<const uint64_t> counts, std::span<const Team> teams, HostSet can_win,
                          HostSet shown) {
  Ranking ranking{std::vector<uint64_t>(std::min(counts.size(), kMaxHosts)),
                  in_front(counts, can_win, teams)};
  HostSet leading_side = 0;
  if (ranking.front != 0) {
    const auto host = static_cast<HostNumber>(std::countr_zero(ranking.front));
    leading_side = side_of(host, teams);
    ranking.first = total_of(counts, leading_side);
    if ((ranking.front & ~leading_side) == 0) ranking.leader = host;
  }
  for (size_t host = 0; host < ranking.totals.size(); ++host) {
    ranking.totals[host] = total_of(counts, side_of(host, teams));
    if (has_host((can_win | shown) & ~leading_side, host))
      ranking.second = std::max(ranking.second, ranking.totals[host]);
  }
  return ranking;
}

}  // namespace duelcast
