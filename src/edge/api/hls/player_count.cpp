#include "edge/api/hls/player_count.h"

namespace duelcast::api {
namespace {

// Longer than most battles.
constexpr Duration kOpeningCounts = 10min;
// Several of a player's turns.
constexpr Duration kPullSpan = 3s;
constexpr Duration kForgetEvery = 30s;

}  // namespace

PlayerCount::Watchers& PlayerCount::watchers_of(const BattleId& battle) {
  forget_.set_by(node_.now() + kForgetEvery);
  return battles_[battle];
}

PlayerCount::Pulls& PlayerCount::pulls_of(const Rendition& rendition) {
  auto& pulls = watchers_of(rendition.battle).pulls;
  return pulls.try_emplace(rendition.layout, Pulls{.since = node_.now()}).first->second;
}

void PlayerCount::note_opening(const BattleId& battle, uint64_t viewer, Variants variants) {
  Watchers& watchers = watchers_of(battle);
  const auto [opening, first] = watchers.openings.try_emplace(viewer);
  if (!first) --watchers.opened[opening->second.variants];
  opening->second = {variants, node_.now()};
  ++watchers.opened[variants];
}

void PlayerCount::note_sent(const Rendition& rendition, Duration length) {
  pulls_of(rendition).sent += length;
}

uint32_t PlayerCount::note_poll(const Rendition& rendition) {
  const Time now = node_.now();
  Pulls& pulls = pulls_of(rendition);
  pulls.polled = now;
  if (const Duration span = now - pulls.since; span >= kPullSpan)
    pulls = {.polled = now, .since = now, .players = static_cast<uint32_t>((pulls.sent + span / 2) / span)};

  const Watchers& watchers = watchers_of(rendition.battle);
  uint32_t opened = 0;
  for (const auto& [variants, count] : watchers.opened) {
    if (!variants.has(rendition.layout)) continue;
    // Players that pick their size are taken to be spread evenly over those that are asked for.
    const auto asked = std::ranges::count_if(watchers.pulls, [&, sizes = variants](const auto& other) {
      return sizes.has(other.first) && other.second.polled > now - kPullSpan;
    });
    opened += (count + asked - 1) / asked;
  }
  return std::max(pulls.players, opened);
}

void PlayerCount::forget_old() {
  const Time oldest = node_.now() - kOpeningCounts;
  absl::erase_if(battles_, [&](auto& entry) {
    Watchers& watchers = entry.second;
    absl::erase_if(watchers.openings, [&](const auto& opening) {
      const bool old = opening.second.at < oldest;
      if (old) --watchers.opened[opening.second.variants];
      return old;
    });
    absl::erase_if(watchers.pulls,
                   [&](const auto& pulls) { return pulls.second.since < node_.now() - kForgetEvery; });
    return watchers.openings.empty() && watchers.pulls.empty();
  });
  if (!battles_.empty()) forget_.set_in(kForgetEvery);
}

}  // namespace duelcast::api
