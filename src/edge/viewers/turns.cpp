#include "edge/viewers/turns.h"

#include <cmath>
#include <ranges>

#include "edge/viewers/viewer.h"

namespace duelcast {
namespace {

// Input then gets as long, if it needs it. Shorter slices would leave the viewers less than half of the loop.
constexpr Duration kSlice = 4ms;
// Taps still get their answers in time, and fewer viewers race away unbidden while they wait.
constexpr Duration kSliceWhileHandingOn = 100ms;
// A pair that is 50 ms late stalls its player.
constexpr Duration kSliceForPairs = 20ms;
constexpr Duration kRanksKept = 2s;
constexpr Duration kSparedKept = 200ms;
// One turn in so many goes to each of these, however late the seated viewers are. Those who do not know that
// their runs have ended go on to vote, tap and race, which costs more than to tell them.
constexpr uint32_t kUnseatedEvery = 16;
constexpr uint32_t kEndedEvery = 8;
// A run that is served in time has had a picture whose cut is younger, even just before a pair.
constexpr Duration kTrailing = 1100ms;

}  // namespace

Turns::Turns(Audience& audience)
    : audience_(audience), seniority_(audience), slice_(audience.node(), [this] { serve_slice(); }) {}

void Turns::add(uint32_t number, bool first) {
  const Time now = audience_.node().now();
  if (now >= ranked_at_ + kRanksKept) rank();
  if (!waiting_.insert(number).second && !first) return;
  first ? first_.push_back({.number = number, .since = now}) : line_up(number, now);
  if (!slice_.pending()) slice_.set_soon();
}

size_t Turns::last_line() const {
  return std::min(kLines - 1, static_cast<size_t>(std::ceil(audience_.overload.ranked_share() * kLines)));
}

void Turns::line_up(uint32_t number, Time since) {
  uint8_t standing = UINT8_MAX;
  if (const auto rank = seniority_.rank_of(number)) {
    standing = *rank * (UINT8_MAX + 1) / seniority_.order().size();
  } else {
    const Viewer* viewer = audience_.find(number);
    const Run* run = viewer != nullptr ? viewer->run() : nullptr;
    if (run == nullptr || run->over())
      return (run != nullptr && run->started() ? ended_ : unseated_)
          .push_back({.number = number, .since = since});
  }
  const size_t line = std::min(last_line(), standing * kLines / (UINT8_MAX + 1));
  front_line_ = std::min(front_line_, line);
  seated_[line].push_back({number, standing, since});
}

Duration Turns::waited() const {
  const Time now = audience_.node().now();
  Time since = now;
  for (const Line& line : seated_) {
    if (!line.empty()) since = std::min(since, line.front().since);
  }
  return now - since;
}

bool Turns::sinking() {
  const Time now = audience_.node().now();
  // Runs also trail for want of segments, which no ending would mend.
  if (waited() < deadline::kPlayerBuffer) return false;
  if (now >= ranked_at_ + kRanksKept) rank();
  int surplus = 0;
  for (const auto& seat : seniority_.order().subspan(seniority_.order().size() * last_line() / kLines)) {
    const Viewer* viewer = audience_.find(seat.number);
    if (viewer != nullptr && viewer->run() != nullptr)
      surplus += viewer->run()->behind(now) > kTrailing ? 1 : -1;
  }
  return surplus > 0;
}

int64_t Turns::spared() {
  const Time now = audience_.node().now();
  if (now < counted_at_ + kSparedKept) return spared_;
  if (now >= ranked_at_ + kRanksKept) rank();
  counted_at_ = now;
  const auto order = seniority_.order();
  const auto seats = static_cast<size_t>(std::min<double>(audience_.overload.link().seats(), order.size()));
  return spared_ = std::ranges::count_if(order.subspan(seats), [this](const Seniority::Seat& seat) {
           const Viewer* viewer = audience_.find(seat.number);
           return viewer != nullptr && viewer->run() != nullptr && !viewer->run()->over() &&
                  !viewer->run()->is_hit_by_losses();
         });
}

void Turns::turn_out(size_t count, bool for_link) {
  seniority_.update();
  for (const Seniority::Seat& seat : std::views::reverse(seniority_.order())) {
    if (count == 0 || seat.kind == Seniority::Kind::host) break;
    Run* run = audience_.find(seat.number)->run();
    if (run == nullptr || run->over() || (for_link && !run->is_hit_by_losses())) continue;
    run->turn_out();
    --count;
  }
  rank();
}

void Turns::rank() {
  ranked_at_ = audience_.node().now();
  seniority_.update();
  std::vector<Turn> turns;
  for (Line& line : seated_) std::ranges::move(std::exchange(line, {}), std::back_inserter(turns));
  std::ranges::stable_sort(turns, {}, &Turn::since);
  for (const Turn& turn : turns) line_up(turn.number, turn.since);
}

Turns::Line* Turns::next_line() {
  if (!first_.empty()) return &first_;
  while (front_line_ < kLines && seated_[front_line_].empty()) ++front_line_;
  ++served_;
  const bool free = front_line_ == kLines;
  if (!unseated_.empty() && served_ % kUnseatedEvery == 1) return &unseated_;
  if (!ended_.empty() && (free || served_ % kEndedEvery == 0)) return &ended_;
  return !free ? &seated_[front_line_] : unseated_.empty() ? nullptr : &unseated_;
}

bool Turns::has_seat(uint8_t standing) const {
  return static_cast<double>(standing * seniority_.order().size()) / (UINT8_MAX + 1) <
         audience_.overload.link().seats();
}

bool Turns::pairs_wait() const {
  return static_cast<double>(front_line_ + 1) < audience_.overload.paired_share() * kLines;
}

void Turns::serve_slice() {
  // Within a turn of the loop, the server's clock runs and the simulator's busy time does.
  const auto spent = [&node = audience_.node()] { return node.now() + node.busy(); };
  const Duration slice = audience_.overload.level() == Level::behind ? kSliceWhileHandingOn : kSlice;
  for (const Time began = spent(); spent() < began + (pairs_wait() ? kSliceForPairs : slice);) {
    Line* const line = next_line();
    if (line == nullptr) return;
    const auto [number, standing, since] = line->front();
    line->pop_front();
    for (size_t place = 0; place < std::min<size_t>(line->size(), 3); ++place) {
      const Viewer* next = audience_.find((*line)[place].number);
      if (next == nullptr) continue;
      if (place == 2) prefetch(*next);
      if (place < 2) next->prefetch_parts(place == 0 ? Prefetching::Reach::far : Prefetching::Reach::near);
    }
    Viewer* viewer = audience_.find(number);
    if (waiting_.erase(number) == 0 || viewer == nullptr) continue;
    if (standing && viewer->run() != nullptr) viewer->run()->set_standing(*standing, !has_seat(*standing));
    viewer->step();
  }
  slice_.set_in(1us);
}

}  // namespace duelcast
