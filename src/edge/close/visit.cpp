#include "edge/close/visit.h"

#include <array>

namespace duelcast {
namespace {

using State = roster::Visit::State;

// One who fetches segments for longer is watching them.
constexpr Duration kGlance = 1s;

struct Rule {
  std::array<State, 5> next;
  // One makes the visit count, and two make that sure.
  uint8_t comings;
};

const Rule& rule_of(Visit::Event event) {
  constexpr State kOpen = State::open;
  constexpr State kLate = State::came_late;
  constexpr State kOut = State::signed_out;
  constexpr State kHeard = State::signed_off;
  constexpr State kLeft = State::left;
  // clang-format off
  static constexpr auto kTable = std::to_array<Rule>({
      // From:            open    late    out     heard   left
      /* came */       {{kOpen,  kLate,  kOpen,  kHeard, kOpen}, 1},
      /* passed_by */  {{kOpen,  kLate,  kOpen,  kHeard, kOpen}, 0},
      /* came_late */  {{kLate,  kLate,  kLate,  kLate,  kLate}, 0},
      /* took_over */  {{kOpen,  kOpen,  kOpen,  kHeard, kOpen}, 2},
      /* fetched */    {{kOpen,  kLate,  kOut,   kHeard, kLeft}, 2},
      /* called */     {{kOpen,  kOpen,  kOpen,  kOpen,  kOpen}, 2},
      /* signed_out */ {{kOut,   kLate,  kOut,   kHeard, kLeft}, 0},
      /* answered */   {{kHeard, kHeard, kHeard, kHeard, kLeft}, 0},
      /* left */       {{kLeft,  kLeft,  kLeft,  kLeft,  kLeft}, 0},
      /* overtime */   {{kOpen,  kOpen,  kOpen,  kOpen,  kLeft}, 0},
  });
  // clang-format on
  return kTable.at(static_cast<size_t>(event));
}

State next_state(State state, Visit::Event event) {
  return rule_of(event).next.at(static_cast<size_t>(state));
}

}  // namespace

void Visit::take(Event event) {
  run_.state = next_state(run_.state, event);
  const int comings = static_cast<int>(count_) + rule_of(event).comings;
  count(comings > 1 ? Count::sure : comings > 0 ? Count::counts : Count::knows);
}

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
