#include "load/plan.h"

#include "contracts/model/deadlines.h"
#include "load/random.h"

namespace duelcast::load {
namespace {

constexpr Rank kTopRanks = 8;
constexpr uint64_t kStream = 1;
constexpr uint64_t kTimedStream = 4;

bool listed(const Scenario& scenario, Rank rank) {
  return std::ranges::any_of(scenario.events,
                             [&](const Event& event) { return event.battles && event.battles->holds(rank); });
}

// When `end` events close the rank's battles, the latest first.
std::vector<Duration> commanded_closes(const Scenario& scenario, Rank rank) {
  std::vector<Duration> closes;
  for (const Event& event : scenario.events) {
    const Ranks ranks = scenario.ranks_of(event);
    if (event.kind != Event::Kind::end || !ranks.holds(rank)) continue;
    closes.push_back(event.at + event.over * (rank - ranks.first) / (ranks.last - ranks.first + 1));
  }
  std::ranges::sort(closes, std::greater());
  return closes;
}

}  // namespace

std::vector<PlannedBattle> plan_battles(const Scenario& scenario) {
  const Scenario::Battles& battles = scenario.battles;
  const Odds host_odds(battles.host_mix);
  Random random(scenario.seed, kStream);
  std::vector<PlannedBattle> plan(battles.count);

  for (Rank rank = 1; rank <= battles.count; ++rank) {
    const bool ages = !listed(scenario, rank);
    std::vector<Duration> commands = commanded_closes(scenario, rank);
    Duration start{};
    Duration left = from_seconds(to_seconds(battles.length) * (1 - random.unit()));
    for (BattleNumber number = rank - 1;; left = battles.length) {
      Duration close = ages ? std::min(start + left, scenario.duration) : scenario.duration;
      if (!commands.empty() && commands.back() <= close) {
        close = commands.back();
        commands.pop_back();
      }
      const bool fixed = rank <= kTopRanks && battles.top_hosts != 0;
      const auto hosts = static_cast<uint8_t>(fixed ? battles.top_hosts : 2 + host_odds.draw(random));
      plan[number] = {.rank = rank,
                      .hosts = hosts,
                      .start = start,
                      .close = close,
                      .region = scenario.regions.of_rank(rank)};
      if (close == scenario.duration) break;
      plan[number].next = plan.size();
      number = plan.size();
      plan.emplace_back();
      start = close;
    }
  }
  Random timing(scenario.seed, kTimedStream);
  for (PlannedBattle& battle : plan) battle.timed = timing.chance(battles.timed_share);
  return plan;
}

Duration creation_of(const PlannedBattle& battle, Duration segment) {
  const Duration zero = battle.close - deadline::kGrace;
  return zero - segment * std::max<int64_t>(1, (zero - battle.start + segment - 1us) / segment);
}

BattleNumber battle_at(const std::vector<PlannedBattle>& plan, Rank rank, Duration at) {
  BattleNumber number = rank - 1;
  while (plan[number].close <= at && plan[number].next) number = *plan[number].next;
  return number;
}

}  // namespace duelcast::load
