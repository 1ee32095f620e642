#pragma once

#include <deque>

#include "load/schedule.h"

namespace duelcast::load {

// What a part has yet to do: its share of the schedule, less the actions of viewers who have gone to other
// parts, and with those of the viewers who have come.
class Agenda {
 public:
  explicit Agenda(Schedule& schedule) : schedule_(schedule) {}

  // Call it first. Passing over the other parts' million taps would otherwise fall in the busiest second.
  void read_ahead(bool viewers_travel);
  // The next action, if it is due by `until`.
  std::optional<Action> next(Duration until);

  // Viewers travel, and the run is short enough to have been read to its end.
  bool can_withdraw() const { return can_withdraw_; }
  // All that the slot's viewer has yet to do, until it leaves.
  std::vector<Action> withdraw(Slot slot);
  // Gives the slot that they now have, which is none of the schedule's.
  Slot adopt(const std::vector<Action>& actions);

 private:
  struct Entry {
    Action action;
    bool done = false;
  };
  // When it is due, and its place in `entries_`.
  using Turn = std::pair<Duration, size_t>;

  Schedule& schedule_;
  // The first `own_` are the schedule's, in order.
  std::deque<Entry> entries_;
  size_t own_ = 0;
  size_t next_own_ = 0;
  std::priority_queue<Turn, std::vector<Turn>, std::greater<>> adopted_;
  absl::flat_hash_map<Slot, std::vector<Entry*>> by_slot_;
  Slot last_guest_ = 0;
  bool can_withdraw_ = false;
};

}  // namespace duelcast::load
