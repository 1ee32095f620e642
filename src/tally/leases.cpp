#include "tally/leases.h"

#include "tally/held_answers.h"

namespace duelcast {

bool Leases::covers(const LogId& shard, Time came) const {
  const auto found = answered_.find(shard);
  return found != answered_.end() &&
         came < std::max(found->second.asked, found->second.entry) + tally::AskLease::kLength;
}

std::optional<Time> Leases::last_asked(const LogId& shard) const {
  const auto found = answered_.find(shard);
  if (found == answered_.end() || found->second.asked == kLongAgo) return std::nullopt;
  return found->second.asked;
}

uint64_t Leases::roster_reports(const LogId& shard) const {
  const auto found = answered_.find(shard);
  return found != answered_.end() ? found->second.roster_reports : 0;
}

void Leases::grant(const LogId& shard, Time asked, uint64_t roster_reports) {
  Answered& latest = answered_[shard];
  if (asked >= latest.asked) std::tie(latest.asked, latest.roster_reports) = std::pair(asked, roster_reports);
}

void Leases::note_entry(LogIndex index, Time made) {
  entries_.push_back({index, made});
  while (entries_.front().made + HeldAnswers::kLongestHold < made) entries_.pop_front();
}

void Leases::grant_by_entry(const LogId& shard, LogIndex index) {
  const auto later = std::ranges::upper_bound(entries_, index, {}, &Entry::index);
  if (later == entries_.begin()) return;
  Time& latest = answered_[shard].entry;
  latest = std::max(latest, std::prev(later)->made);
}

}  // namespace duelcast
