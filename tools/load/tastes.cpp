#include "load/tastes.h"

namespace duelcast::load {
namespace {

constexpr std::array<Size, kSizes> kSizesByRank = {2, 1, 3, 0, 6, 5, 7, 4};
constexpr double kFocusShare = 0.9;

size_t place_of(const auto& list, uint8_t item) { return std::ranges::find(list, item) - list.begin(); }

}  // namespace

Tastes::Tastes(const Scenario::Viewers& viewers) : size_odds_(Odds::skewed(kSizes, viewers.size_skew)) {
  for (size_t hosts = 2; hosts <= kSeats; ++hosts) {
    std::vector<Focus> list = {kGridFocus};
    for (size_t seat = 0; seat < hosts; ++seat) list.push_back(seat_focus(seat));
    for (size_t first = 0; first < hosts; ++first) {
      for (size_t second = 0; second < hosts; ++second) {
        if (first != second) list.push_back(pair_focus(first, second));
      }
    }
    focuses_.push_back({list, Odds::skewed(list.size(), viewers.focus_skew)});
  }
}

double Tastes::mean_bits_per_s(const Media& media) const {
  double mean = 0;
  for (size_t place = 0; place < kSizes; ++place)
    mean += size_odds_.share(place) * media.rung_bits_per_s[kSizesByRank[place] % kRungs];
  return mean;
}

Layout Tastes::for_join(size_t hosts, Random& random) const {
  const auto& [list, odds] = focuses(hosts);
  return {list[odds.draw(random)], kSizesByRank[size_odds_.draw(random)]};
}

Layout Tastes::for_switch(const Action& action, Layout current, size_t hosts) const {
  const auto& [list, odds] = focuses(hosts);
  Random random(action.draw);
  Layout layout = current;
  if (action.kind == Action::Kind::switch_to_leader) {
    const Focus leader = seat_focus(action.host);
    layout.focus = current.focus == leader ? pair_focus(action.host, action.rival) : leader;
  } else if (action.kind == Action::Kind::switch_to_any) {
    while (layout == current)
      layout = {list[random.below(list.size())], static_cast<Size>(random.below(kSizes))};
  } else if (random.chance(kFocusShare)) {
    layout.focus = list[odds.draw_other(random, place_of(list, current.focus))];
  } else {
    layout.size = kSizesByRank[size_odds_.draw_other(random, place_of(kSizesByRank, current.size))];
  }
  return layout;
}

}  // namespace duelcast::load
