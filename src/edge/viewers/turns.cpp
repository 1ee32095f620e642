#include "edge/viewers/turns.h"

#include "edge/viewers/viewer.h"

namespace duelcast {
namespace {

// Input then gets as long, if it needs it. Shorter slices would leave the viewers less than half of the loop.
constexpr Duration kSlice = 4ms;
// Taps still get their answers in time, and fewer viewers race away unbidden while they wait.
constexpr Duration kSliceWhileHandingOn = 100ms;

}  // namespace

Turns::Turns(Audience& audience) : audience_(audience), slice_(audience.node(), [this] { serve_slice(); }) {}

void Turns::add(uint32_t number, bool first) {
  if (!waiting_.insert(number).second && !first) return;
  (first ? first_ : others_).push_back({number, audience_.node().now()});
  if (!slice_.pending()) slice_.set_soon();
}

Duration Turns::waited() const {
  return others_.empty() ? 0us : audience_.node().now() - others_.front().since;
}

void Turns::serve_slice() {
  // Within a turn of the loop, the server's clock runs and the simulator's busy time does.
  const auto spent = [&node = audience_.node()] { return node.now() + node.busy(); };
  const Duration slice = audience_.overload.gives_up(Comfort::single_writes) ? kSlice : kSliceWhileHandingOn;
  for (const Time end = spent() + slice; spent() < end;) {
    std::deque<Turn>& line = !first_.empty() ? first_ : !others_.empty() ? others_ : ended_;
    if (line.empty()) return;
    const uint32_t number = line.front().number;
    line.pop_front();
    for (size_t place = 0; place < std::min<size_t>(line.size(), 3); ++place) {
      const Viewer* next = audience_.find(line[place].number);
      if (next == nullptr) continue;
      if (place == 2) prefetch(*next);
      if (place < 2) next->prefetch_parts(place == 0 ? Prefetching::Reach::far : Prefetching::Reach::near);
    }
    Viewer* viewer = audience_.find(number);
    if (&line != &ended_ && viewer != nullptr && viewer->run() != nullptr && viewer->run()->over()) {
      ended_.push_back({number, {}});
      continue;
    }
    if (waiting_.erase(number) > 0 && viewer != nullptr) viewer->step();
  }
  slice_.set_in(1us);
}

}  // namespace duelcast
