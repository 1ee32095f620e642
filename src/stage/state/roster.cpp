#include "stage/state/roster.h"

#include <algorithm>

namespace duelcast::stage {
namespace {

using roster::Entry;

// One name's runs, at all edges.
struct Runs {
  void add(const Entry& entry) {
    began += entry.runs;
    cleared += entry.cleared;
    flags |= entry.flags;
    moved |= static_cast<bool>(entry.pictured);
  }

  bool cleared_after_move() const {
    return (flags & (Entry::kLeftAfterMove | Entry::kSignedOffAfterMove)) != 0;
  }
  // It began under another token, which may not have been a voter's.
  bool stranger() const { return moved && began == 0; }
  bool http() const { return (flags & Entry::kHttp) != 0; }

  // No edge has counted these.
  uint64_t by_name() const { return (stranger() ? 1 : 0) + (http() ? 1 : 0); }
  // With a second run under the name, nothing tells whose clearing it was.
  uint64_t cleared_by_name() const {
    const bool mover = cleared_after_move() && (stranger() || (began == 1 && cleared == 0));
    return (mover ? 1 : 0) + ((flags & Entry::kHttpSignedOff) != 0 ? 1 : 0);
  }

  uint64_t began = 0;
  uint64_t cleared = 0;
  uint16_t flags = 0;
  bool moved = false;
};

Runs runs_of(const auto& entries) {
  Runs runs;
  for (const Entry& entry : std::views::values(entries)) runs.add(entry);
  return runs;
}

}  // namespace

void Roster::take(const roster::Report& report, roster::Stamp now, bool late) {
  Life& life = lives.try_emplace(report.life, Life{.edge = report.edge, .late = late}).first->second;
  if (report.number <= life.number) return;
  const roster::Stamp shift = now - *report.now;
  if (now > life.lapses()) life.since.set(now);
  life.told.set(now);
  life.number = report.number;
  life.summary = report.summary;
  life.summary.polled.shift(shift);
  for (auto [name, entry] : report.entries) {
    for (roster::When* when : {&entry.came, &entry.heard, &entry.missed, &entry.pictured, &entry.voted})
      when->shift(shift);
    if (life.late) entry.runs = entry.cleared = 0;
    if (roster::is_kept(name, halvings)) {
      entries[{name, report.life}] = entry;
    } else {
      Runs runs;
      runs.add(entry);
      nameless += runs.by_name();
    }
  }
  while (entries.size() > kMostEntries && halvings < 63) {
    const roster::Name dropped = (UINT64_MAX >> ++halvings) + 1;
    for_each_name([this](const auto& its) { nameless += runs_of(its).by_name(); }, dropped);
    entries.erase(entries.lower_bound({dropped, 0}), entries.end());
  }
}

std::optional<VoterCount> Roster::count(roster::Stamp zero) const {
  if (!whole) return std::nullopt;
  VoterCount count{nameless, nameless};
  for (const Life& life : std::views::values(lives)) {
    if (life.late) continue;
    count.voters += life.summary.began - life.summary.repeats;
    count.unheard += life.summary.began - life.summary.left - life.summary.signed_off;
  }
  uint64_t recent = 0;
  uint64_t early = 0;
  for_each_name([&](const auto& its) {
    const Runs runs = runs_of(its);
    count.voters += runs.by_name();
    count.unheard += runs.by_name() - runs.cleared_by_name();
    roster::Stamp heard = roster::kNoStamp;
    for (const auto& [key, entry] : its) {
      const roster::When& on_socket = entry.connected() ? lives.at(key.second).told : entry.heard;
      heard = std::max({heard, *entry.came, *entry.voted, *on_socket});
    }
    (heard >= zero - roster::kRecent ? recent : early) +=
        runs.began + runs.by_name() - runs.cleared - runs.cleared_by_name();
  });
  count.voters = std::max(count.voters, count.unheard);
  // The names that are kept stand for those that are not.
  count.unheard_recent = std::max(recent, count.unheard - std::min(count.unheard, early << halvings));
  return count;
}

}  // namespace duelcast::stage
