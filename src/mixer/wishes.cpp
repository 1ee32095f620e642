#include "mixer/wishes.h"

#include <ranges>

#include "common/media/feed_size.h"
#include "common/media/h264/geometry.h"
#include "contracts/model/deadlines.h"
#include "contracts/placement/efforts.h"

namespace duelcast::delivery {
namespace {

using Account = MixBudget::Account;

// Of a mixer. From kSpareShare on, new renditions try other mixers first.
constexpr double kCrowdedShare = 0.75;
// A viewer may pass from a battle's first segment to its last, and the player's buffer must bridge that.
constexpr Duration kLongestBurst = deadline::kPlayerBuffer * 2 / 3;

// The largest first. One that was a crowd stays one down to half.
std::vector<Layout> crowds_of(const Account& account, uint64_t crowd_viewers) {
  std::vector<Layout> crowds;
  for (const auto& [layout, use] : account.forms) {
    const uint64_t viewers = use.interest.mixes_nothing() ? 0 : use.interest.viewers;
    if (viewers * (std::ranges::binary_search(account.crowded, layout) ? 2 : 1) >= crowd_viewers)
      crowds.push_back(layout);
  }
  std::ranges::stable_sort(crowds, std::greater(),
                           [&](Layout layout) { return account.forms.at(layout).interest.viewers; });
  return crowds;
}

// Gives what they add to a second.
int64_t pick_crowded(Account& account, const std::vector<Layout>& crowds, int64_t used_us, MixLimits limits) {
  const Media& media = account.media;
  const int64_t burst = account.cost.cpu_us - MixBudget::per_second(media, account.decoding);
  const auto on_all_threads = [&](double share) {
    return static_cast<int64_t>(share * 1e6 * limits.threads);
  };
  const int64_t room =
      std::min(on_all_threads(kCrowdedShare) - used_us,
               on_all_threads(to_seconds(kLongestBurst) / to_seconds(media.segment())) - burst);
  account.crowded.clear();
  int64_t added = 0;
  for (const Layout layout : crowds) {
    const Duration cost = MixBudget::cost_of(media, layout, Effort::high);
    const int64_t more =
        MixBudget::per_second(media, cost - MixBudget::cost_of(media, layout, account.effort));
    if (added + more > room || cost * limits.slowdown > kLongestBurst) continue;
    account.crowded.push_back(layout);
    added += more;
  }
  std::ranges::sort(account.crowded);
  return added;
}

}  // namespace

stage::Wishes wishes_for(const BattleId& battle, const Cut& cut, uint8_t useful_rung, MixBudget& budget,
                         MixLimits limits, const Settings& settings) {
  Account& account = budget.accounts().at(battle);
  account.wished_at = cut.header.index;
  stage::Wishes wishes{battle};
  wishes.rungs.fill(useful_rung);
  if (!follows_audience(account.media)) return wishes;

  std::vector<Layout> layouts;
  for (const Layout layout : std::views::keys(account.uses)) layouts.push_back(h264::for_teams(cut, layout));
  wishes.rungs = feed_rungs_for(layouts, cut.header);
  for (uint8_t& rung : wishes.rungs) rung = std::min(rung, useful_rung);
  budget.spend_on_crowds(account, 0);
  budget.spend_on_crowds(account, pick_crowded(account, crowds_of(account, settings.crowd_viewers),
                                               budget.total_with_extras().cpu_us, limits));
  wishes.crowded = account.crowded;
  wishes.viewers = static_cast<uint32_t>(
      std::min<double>(account.viewers, std::max(settings.viewers_for_540p, settings.viewers_for_720p)));
  return wishes;
}

}  // namespace duelcast::delivery
