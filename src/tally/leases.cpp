#include "tally/leases.h"

#include "tally/held_answers.h"

namespace duelcast {

bool Leases::covers(const LogId& shard, Time came) const {
  const std::optional<Time> asked = last_asked(shard);
  return asked && came < *asked + tally::AskLease::kLength;
}

std::optional<Time> Leases::last_asked(const LogId& shard) const {
  const auto found = asked_.find(shard);
  return found != asked_.end() ? std::optional(found->second) : std::nullopt;
}

void Leases::grant(const LogId& shard, Time asked) {
  Time& latest = asked_.try_emplace(shard, asked).first->second;
  latest = std::max(latest, asked);
}

void Leases::note_entry(LogIndex index, Time made) {
  entries_.push_back({index, made});
  while (entries_.front().made + HeldAnswers::kLongestHold < made) entries_.pop_front();
}

void Leases::grant_by_entry(const LogId& shard, LogIndex index) {
  const auto later = std::ranges::upper_bound(entries_, index, {}, &Entry::index);
  if (later != entries_.begin()) grant(shard, std::prev(later)->made);
}

}  // namespace duelcast
