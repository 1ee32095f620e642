#include "load/agenda.h"

namespace duelcast::load {
namespace {

constexpr size_t kActionsAhead = 1'000'000;

}  // namespace

void Agenda::read_ahead(bool viewers_travel) {
  for (std::optional<Action> action; own_ < kActionsAhead && (action = schedule_.next(Duration::max()));
       ++own_)
    entries_.push_back({*action});
  can_withdraw_ = viewers_travel && own_ < kActionsAhead;
  if (!can_withdraw_) return;
  for (Entry& entry : entries_) {
    if (entry.action.kind != Action::Kind::close && entry.action.kind != Action::Kind::drop_host)
      by_slot_[entry.action.slot].push_back(&entry);
  }
}

std::optional<Action> Agenda::next(Duration until) {
  while (next_own_ < own_ || !adopted_.empty()) {
    const bool own =
        next_own_ < own_ && (adopted_.empty() || entries_[next_own_].action.at <= adopted_.top().first);
    Entry& entry = entries_[own ? next_own_ : adopted_.top().second];
    if (entry.action.at > until) return std::nullopt;
    own ? void(++next_own_) : adopted_.pop();
    if (!std::exchange(entry.done, true)) return entry.action;
  }
  return schedule_.next(until);
}

std::vector<Action> Agenda::withdraw(Slot slot) {
  std::vector<Action> actions;
  for (Entry* entry : by_slot_[slot]) {
    if (entry->done) continue;
    // The slot's next viewer is still this part's.
    const bool replaced = entry->action.kind == Action::Kind::arrive;
    entry->done = !replaced;
    actions.push_back(replaced ? Action{entry->action.at, Action::Kind::leave} : entry->action);
    if (actions.back().kind == Action::Kind::leave) break;
  }
  return actions;
}

Slot Agenda::adopt(const std::vector<Action>& actions) {
  const Slot slot = --last_guest_;
  for (Action action : actions) {
    action.slot = slot;
    adopted_.emplace(action.at, entries_.size());
    by_slot_[slot].push_back(&entries_.emplace_back(Entry{action}));
  }
  return slot;
}

}  // namespace duelcast::load
