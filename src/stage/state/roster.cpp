#include "stage/state/roster.h"

#include <algorithm>

namespace duelcast::stage {
namespace {

using roster::Entry;

// Times are late by their report's way. That must not put a vote behind the sign-off that followed it.
constexpr roster::Stamp kReportDelay = 500ms;

// One name's runs, at all edges.
struct Runs {
  // `heard` is when its edge last heard it on a socket.
  void add(const Entry& entry, roster::Stamp heard = roster::kNoStamp) {
    began += entry.runs;
    cleared += entry.cleared;
    flags |= entry.flags;
    moved |= static_cast<bool>(entry.pictured);
    const bool stays = entry.pictured && !entry.has(Entry::kLeftAfterMove);
    stays_after_move |= stays;
    if (entry.state != Entry::State::none && heard >= last_heard) {
      last_heard = heard;
      ends_in_move = stays;
    }
    if (!entry.has(Entry::kHttp)) return;
    roster::Stamp& last = entry.has(Entry::kHttpSignedOff) ? signed_off : used_http;
    last = std::max({last, *entry.voted, entry.state == Entry::State::none ? *entry.came : roster::kNoStamp});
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
    return (mover ? 1 : 0) +
           ((flags & Entry::kHttpSignedOff) != 0 && used_http <= signed_off + kReportDelay ? 1 : 0);
  }
  uint64_t open() const { return began + by_name() - cleared - cleared_by_name(); }
  // It has left, and then resumed after all.
  bool came_back() const { return ends_in_move && (flags & Entry::kThrough) == 0 && open() == 0; }
  // What stays unheard once the name is dropped. A mover may yet turn out to have left before it resumed.
  uint64_t nameless() const { return by_name() + (stays_after_move && !stranger() ? 1 : 0); }

  uint64_t began = 0;
  uint64_t cleared = 0;
  uint16_t flags = 0;
  bool moved = false;
  bool stays_after_move = false;
  roster::Stamp last_heard = roster::kNoStamp;
  bool ends_in_move = false;
  roster::Stamp used_http = roster::kNoStamp;
  roster::Stamp signed_off = roster::kNoStamp;
};

Runs runs_of(const Roster& roster, const auto& entries) {
  Runs runs;
  for (const auto& [key, entry] : entries)
    runs.add(entry, entry.connected() ? *roster.lives.at(key.second).told : *entry.heard);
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
  const bool outdated = report.summary.overtime != overtime;
  if (outdated) life.summary.signed_off = 0;
  for (auto [name, entry] : report.entries) {
    if (outdated) entry.reopen();
    for (roster::When* when : {&entry.came, &entry.heard, &entry.missed, &entry.pictured, &entry.voted})
      when->shift(shift);
    if (life.late) {
      entry.runs = entry.cleared = 0;
      // It may only have renewed its token, into a run that does not count.
      entry.flags &= ~Entry::kLeftAfterMove;
    }
    if (roster::is_kept(name, halvings)) {
      entries[{name, report.life}] = entry;
    } else {
      Runs runs;
      runs.add(entry);
      nameless += runs.nameless();
    }
  }
  while (entries.size() > kMostEntries && halvings < 63) {
    const roster::Name dropped = (UINT64_MAX >> ++halvings) + 1;
    for_each_name([this](const auto& its) { nameless += runs_of(*this, its).nameless(); }, dropped);
    entries.erase(entries.lower_bound({dropped, 0}), entries.end());
  }
}

roster::Report Roster::thinned(roster::Report report) const {
  std::erase_if(report.entries, [this](const auto& named) {
    const auto& [name, entry] = named;
    return !roster::is_kept(name, halvings) && !entry.pictured && !entry.has(Entry::kHttp);
  });
  return report;
}

void Roster::begin_overtime() {
  overtime = true;
  for (Life& life : std::views::values(lives)) life.summary.signed_off = 0;
  for (Entry& entry : std::views::values(entries)) entry.reopen();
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
    const Runs runs = runs_of(*this, its);
    const uint64_t back = runs.came_back() ? 1 : 0;
    count.voters += runs.by_name();
    count.unheard += runs.by_name() + back - runs.cleared_by_name();
    roster::Stamp heard = runs.last_heard;
    for (const Entry& entry : std::views::values(its)) heard = std::max({heard, *entry.came, *entry.voted});
    (heard >= zero - roster::kRecent ? recent : early) += runs.open() + back;
  });
  count.voters = std::max(count.voters, count.unheard);
  // The names that are kept stand for those that are not.
  count.unheard_recent = std::max(recent, count.unheard - std::min(count.unheard, early << halvings));
  return count;
}

}  // namespace duelcast::stage
