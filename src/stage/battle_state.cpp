#include "stage/battle_state.h"

#include "stage/rules.h"

namespace duelcast::stage {
namespace {

// A screen trails the stage by less than this, so a vote tapped while its countdown shows time counts.
constexpr Duration kCountdownMargin = 2s;

}  // namespace

bool raise(std::vector<Points>& maxima, const std::vector<Points>& points) {
  if (maxima.size() < points.size()) maxima.resize(points.size());
  bool rose = false;
  for (size_t host = 0; host < points.size(); ++host) {
    const Points most{std::max(maxima[host].free, points[host].free),
                      std::max(maxima[host].gift, points[host].gift)};
    rose |= std::exchange(maxima[host], most) != most;
  }
  return rose;
}

Duration BattleState::head_start() const {
  // Steps of the golden ratio spread any run of serials evenly.
  return period() * static_cast<int64_t>((serial() - 1) * 618 % 1000) / 1000;
}

Duration BattleState::voting_left(Index index) const {
  const Duration passed = index == 0 ? 0s : period() * static_cast<int64_t>(index) - head_start();
  return std::chrono::milliseconds(battle.spec.voting_ms) - passed;
}

void BattleState::cut(WallMs now, bool stale) {
  CutHeader header{.index = battle.newest ? *battle.newest + 1 : 0, .cut_ms = now};
  battle.newest = header.index;
  if (voting_left(header.index) <= 0s) amend(battle, command::Close{}, now);
  header.phase = battle.phase;
  if (battle.phase == Phase::voting) {
    const int64_t shown = (std::chrono::milliseconds(battle.spec.voting_ms) - kCountdownMargin) / period();
    header.countdown = std::max<int64_t>(0, shown - static_cast<int64_t>(header.index));
  }
  if (battle.phase == Phase::result &&
      (++result_cuts * period() >= std::chrono::milliseconds(battle.spec.result_ms) || ending)) {
    header.flags |= CutHeader::kLast;
    battle.phase = Phase::ended;
    ++battle.version;
  }
  if (stale && battle.outcome == Outcome::pending) header.flags |= CutHeader::kStale;
  if (battle.outcome == Outcome::lost) header.flags |= CutHeader::kLost;
  header.version = battle.version;
  if (battle.outcome == Outcome::pending) battle.points = sum();
  for (const Points& points : sum()) header.counts.push_back(points.total());
  timeline.cut(battle, std::move(header));
}

std::vector<Points>* BattleState::open_maxima(const LogId& lane) {
  const size_t position = battle.ballot.position_of(lane);
  return battle.outcome == Outcome::pending && position < maxima.size() ? &maxima[position] : nullptr;
}

void BattleState::prefetch_maxima() const {
  __builtin_prefetch(battle.ballot.lanes.data());
  __builtin_prefetch(&battle.outcome);
  for (size_t lane = 0; lane < maxima.size(); lane += 2) __builtin_prefetch(&maxima[lane]);
}

void BattleState::finalize(const step::Finalize& step) {
  bool lost = step.lost;
  for (size_t lane = 0; lane < maxima.size(); ++lane) {
    std::vector<Points> sealed = step.sealed[lane];
    lost |= raise(sealed, maxima[lane]);
    maxima[lane] = sealed;
  }
  battle.points = sum();
  battle.outcome = lost ? Outcome::lost : Outcome::exact;
  if (lost) battle.points.clear();
  if (battle.phase == Phase::counting) battle.phase = Phase::result;
  ++battle.version;
}

std::vector<Points> BattleState::sum() const {
  std::vector<Points> total(battle.hosts.size());
  for (const std::vector<Points>& lane : maxima) {
    for (size_t host = 0; host < std::min(lane.size(), total.size()); ++host) {
      total[host].free += lane[host].free;
      total[host].gift += lane[host].gift;
    }
  }
  return total;
}

}  // namespace duelcast::stage
