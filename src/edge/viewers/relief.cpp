#include "edge/viewers/relief.h"

#include <algorithm>
#include <ranges>

#include "base/hash.h"
#include "edge/viewers/viewer.h"

namespace duelcast {
namespace {

// The order in which viewers are handed on is worked out again after this long.
constexpr Duration kOrderKept = 2s;
// A viewer who is chosen goes after its next segment, or once its tap is answered.
constexpr Duration kGoneWithin = deadline::kLongestSegment + deadline::kTapAtEdge;

}  // namespace

void Relief::note_mover() {
  ++audience_.counters.shed;
  chose_at_ = audience_.node().now();
  audience_.loads().announce_movers();
}

bool Relief::handing_on(Time now) const { return now < chose_at_ + kGoneWithin; }

// A move can hold a close, so an edge that only evens out the machines makes none from zero on.
bool Relief::keeps_for_close(const Run& run) const {
  const Crowd* crowd = audience_.voters.find(run.battle_id());
  const bool must = audience_.overload.gives_up(Comfort::kept_viewers) || audience_.overload.signs().stalls;
  return crowd != nullptr && (must ? crowd->hears_last_words() : crowd->closing());
}

// The bitrate cap lets a viewer catch up only slowly, so stalls add up. It must leave while a move still
// fits.
bool Relief::hands_on(Time now, const Run& run) {
  if (!audience_.overload.signs().stalls || run.behind(now) < deadline::kLatePicture + run.pair_wait() ||
      audience_.overload.machine_is_full() || audience_.loads().room() == 0 || keeps_for_close(run))
    return false;
  note_mover();
  return true;
}

// This edge must shed viewers anyway, and might get to the tap only in time to refuse it.
bool Relief::hands_on_with_tap(Time now, const Run& run) {
  if (!run.tap_fits_a_move(now) || !audience_.overload.sheds_at_once() || audience_.loads().room() == 0 ||
      keeps_for_close(run))
    return false;
  note_mover();
  return true;
}

// Battles go one after another, so that their renditions go too. The largest have the fewest of those for a
// viewer, and go first. But each edge draws its own order for those that are on several edges, or the takers
// would collect the top battle's viewers, and be crushed by its finale. Within a battle the earliest go
// first, as a newcomer may be behind already from its last move. Battles that are about to close go last.
void Relief::order_movers() {
  Node& node = audience_.node();
  std::vector<std::tuple<bool, int64_t, uint64_t, uint32_t>> order;
  for (const auto& [number, viewer] : audience_.viewers()) {
    const Run* run = viewer->run();
    if (run == nullptr || !run->started() || viewer->leaving()) continue;
    const auto viewers = Directions::viewers_of(audience_.battles, run->battle_id());
    const bool wide = edges_for_audience(viewers.everywhere, viewers.bits_per_s, node.settings()) > 1;
    const Crowd* crowd = audience_.voters.find(run->battle_id());
    order.emplace_back(crowd != nullptr && crowd->closing(), wide ? INT64_MIN : -int64_t{viewers.everywhere},
                       mix64(run->battle_id().nonce, static_cast<uint64_t>(node.id())), number);
  }
  std::ranges::sort(order, std::greater());
  const auto numbers = std::views::elements<3>(order);
  next_movers_.assign(numbers.begin(), numbers.end());
  ordered_at_ = node.now();
}

void Relief::hand_on() {
  const auto watches = [this](uint32_t number) {
    const Viewer* viewer = audience_.find(number);
    return viewer != nullptr && viewer->run() != nullptr;
  };
  std::erase_if(leaving_,
                [&](uint32_t number) { return !watches(number) || !audience_.find(number)->leaving(); });
  const Time now = audience_.node().now();
  size_t due = audience_.overload.movers_due(audience_.runs() - std::ssize(leaving_));
  if (due > 0 && now >= ordered_at_ + (next_movers_.empty() ? kOrderKept / 8 : kOrderKept)) order_movers();
  for (; due > 0 && !next_movers_.empty(); next_movers_.pop_back()) {
    const uint32_t number = next_movers_.back();
    if (!watches(number) || audience_.find(number)->leaving()) continue;
    if (keeps_for_close(*audience_.find(number)->run())) continue;
    audience_.find(number)->send_away(now, Code::overloaded);
    leaving_.push_back(number);
    note_mover();
    --due;
  }
}

}  // namespace duelcast
