#include "stage/cell_time.h"

#include <algorithm>
#include <ranges>

#include "contracts/model/deadlines.h"

namespace duelcast::stage {
namespace {

constexpr Duration kNearly = 2s;
constexpr size_t kMostAgreements = 8;
// A leader may see a step later than another member, and a paused VM's clock falls behind.
constexpr Duration kLeeway = deadline::kCutsKept;

// So that no message can make the sums overflow.
Duration span(uint64_t ms) { return 1ms * static_cast<int64_t>(std::min(ms, uint64_t{1} << 48U)); }
Duration between(WallMs from, WallMs to) { return span(to) - span(from); }

}  // namespace

ClockNews CellTime::Dated::at(Time now) const {
  const uint64_t passed = now.time_since_epoch() / 1ms - told.time_since_epoch() / 1ms;
  ClockNews later = news;
  later.wall_ms += passed;
  for (Agreement& agreement : later.agreements) {
    agreement.now_ms += passed;
    agreement.began_ms_ago += passed;
    if (agreement.ended_ms_ago) *agreement.ended_ms_ago += passed;
  }
  return later;
}

ClockNews CellTime::news() {
  look();
  return own_.news;
}

void CellTime::take(NodeId from, ClockNews news) {
  peers_[from] = {node_.now(), std::move(news)};
  look();
}

void CellTime::lose(NodeId peer) {
  const auto found = peers_.find(peer);
  if (found == peers_.end()) return;
  found->second = {node_.now(), found->second.at(node_.now()), true};
  for (Agreement& agreement : found->second.news.agreements)
    agreement.ended_ms_ago = agreement.ended_ms_ago.value_or(0);
}

void CellTime::look() {
  own_ = {node_.now(), own_.at(node_.now())};
  own_.news.wall_ms = node_.world().wall_ms();
  const std::optional<WallMs> time = agreed();
  if (!time) return;
  std::vector<Agreement>& all = own_.news.agreements;
  if (!all.empty() && std::chrono::abs(between(all.back().now_ms, *time)) <= kNearly)
    return void(all.back().now_ms = *time);
  if (!all.empty()) all.back().ended_ms_ago = 0;
  if (all.size() == kMostAgreements) all.erase(all.begin());
  all.push_back({*time});
}

std::optional<WallMs> CellTime::agreed() const {
  std::vector<WallMs> clocks{node_.world().wall_ms()};
  for (const Dated& peer : std::views::values(peers_)) {
    if (!peer.lost) clocks.push_back(peer.news.wall_ms + (node_.now() - peer.told) / 1ms);
  }
  std::ranges::sort(clocks);
  const size_t others = members() / 2;
  for (size_t last = clocks.size(); last-- > others;) {
    if (between(clocks[last - others], clocks[last]) <= kNearly) return clocks[last];
  }
  return std::nullopt;
}

std::optional<Duration> CellTime::since(WallMs moment) const {
  std::vector<Agreement> all = own_.at(node_.now()).agreements;
  for (const Dated& peer : std::views::values(peers_))
    std::ranges::copy(peer.at(node_.now()).agreements, std::back_inserter(all));
  if (const std::optional<WallMs> time = agreed()) all.push_back({*time});
  std::optional<Duration> least;
  bool witnessed = false;
  for (const Agreement& agreement : all) {
    const Duration gap = between(moment, agreement.now_ms);
    if (gap + kLeeway < span(agreement.ended_ms_ago.value_or(0))) continue;
    least = std::min(least.value_or(gap), gap);
    witnessed |= gap <= span(agreement.began_ms_ago);
  }
  const bool heard_most = peers_.size() >= members() / 2;
  return has_heard_all() || (witnessed && heard_most) ? least : std::nullopt;
}

}  // namespace duelcast::stage
