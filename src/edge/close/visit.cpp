#include "edge/close/visit.h"

#include <array>

namespace duelcast {
namespace {

using State = roster::Visit::State;

// One who fetches segments for longer is watching them.
constexpr Duration kGlance = 1s;

State next_state(State state, Visit::Event event) {
  constexpr State kOpen = State::open;
  constexpr State kLate = State::came_late;
  constexpr State kOut = State::signed_out;
  constexpr State kHeard = State::signed_off;
  constexpr State kLeft = State::left;
  // clang-format off
  constexpr auto kTable = std::to_array<std::array<State, 5>>({
      // From:           open    late    out     heard   left
      /* came */       {kOpen,  kLate,  kOpen,  kHeard, kOpen},
      /* came_late */  {kLate,  kLate,  kLate,  kLate,  kLate},
      /* took_over */  {kOpen,  kOpen,  kOpen,  kHeard, kOpen},
      /* fetched */    {kOpen,  kLate,  kOut,   kHeard, kLeft},
      /* called */     {kOpen,  kOpen,  kOpen,  kOpen,  kOpen},
      /* signed_out */ {kOut,   kLate,  kOut,   kHeard, kLeft},
      /* answered */   {kHeard, kHeard, kHeard, kHeard, kLeft},
      /* left */       {kLeft,  kLeft,  kLeft,  kLeft,  kLeft},
      /* overtime */   {kOpen,  kOpen,  kOpen,  kOpen,  kLeft},
  });
  // clang-format on
  return kTable.at(static_cast<size_t>(event)).at(static_cast<size_t>(state));
}

}  // namespace

void Visit::take(Event event) { run_.state = next_state(run_.state, event); }

void Visit::count(Count least) {
  count_ = std::max(count_, least);
  run_.counted = count_ != Count::knows;
}

void Visit::withdraw() {
  if (count_ == Count::sure) return;
  count_ = Count::knows;
  run_.counted = false;
}

// A new name changes nothing that a new token under the same name would not, so one who was heard stays so.
void Visit::hand_over(Visit& next) {
  next.run_.state = next_state(run_.state, Event::came);
  next.count(std::exchange(count_, Count::knows));
  next.run_.number = std::exchange(run_.number, 0);
  run_.counted = false;
}

void Visit::date_fetch(roster::Stamp now, bool glimpse) {
  if (!first_call_) {
    first_call_.set(now);
    run_.glance = true;
  }
  run_.glance &= glimpse && now < *first_call_ + kGlance;
  if (run_.glance) run_.used = first_call_;
}

void Visit::date_call(roster::Stamp now) {
  date_fetch(now, false);
  run_.used.set(now);
}

}  // namespace duelcast
