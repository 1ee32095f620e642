#include "stage/state/roster.h"

#include <absl/container/flat_hash_map.h>

#include <algorithm>

#include "stage/state/spectators.h"

namespace duelcast::stage {
namespace {

using roster::Entry;
using roster::kReportDelay;

// One name's runs at all edges, in a roster without visits.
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

// One visit's runs at all edges.
struct Visitor {
  void add(const roster::Visit& visit, bool counts, roster::Stamp when) {
    const bool open = visit.state == roster::Visit::State::open;
    voter |= counts;
    has_open_run |= counts && open;
    cleared |= visit.state >= roster::Visit::State::signed_off;
    roster::Stamp& last = open ? used_http : signed_off;
    last = std::max(last, *visit.used);
    heard = std::max(heard, when);
    ++runs;
  }
  bool unheard() const { return has_open_run && (!cleared || used_http > signed_off + kReportDelay); }

  size_t runs = 0;
  // It is a glance under the name of a voter who was on a socket after it.
  bool previews = false;
  bool voter = false;
  bool has_open_run = false;
  bool cleared = false;
  roster::Stamp used_http = roster::kNoStamp;
  roster::Stamp signed_off = roster::kNoStamp;
  roster::Stamp heard = roster::kNoStamp;
};

// It begins with the edges' own counts, which the kept entries then correct.
class Census {
 public:
  Census(const Roster& roster, roster::Stamp zero) : roster_(roster), zero_(zero) {
    for (const Roster::Life& life : std::views::values(roster.lives)) {
      if (life.late) continue;
      count_.voters += life.summary.began - life.summary.repeats;
      count_.unheard += life.summary.began - life.summary.left - life.summary.signed_off;
    }
  }

  void join_by_name() {
    count_.voters += roster_.nameless;
    count_.unheard += roster_.nameless;
    roster_.for_each_name([&](const auto& entries) {
      const Runs runs = runs_of(roster_, entries);
      const uint64_t back = runs.came_back() ? 1 : 0;
      count_.voters += runs.by_name();
      count_.unheard += runs.by_name() + back - runs.cleared_by_name();
      date(runs.open() + back, last_heard(entries));
    });
  }

  void join_by_visit() {
    absl::flat_hash_map<uint64_t, Visitor> visitors;
    roster_.for_each_name([&](const auto& entries) {
      const roster::Stamp heard = last_heard(entries);
      const roster::Stamp on_socket = runs_of(roster_, entries).last_heard;
      for (const auto& [key, entry] : entries) {
        const bool late = roster_.lives.at(key.second).late;
        uint64_t without_visit = entry.runs - entry.cleared;
        for (const roster::Visit& visit : entry.visits) {
          Visitor& visitor = visitors[visit.id];
          visitor.add(visit, visit.counted && (!late || visit.used), heard);
          visitor.previews = visit.glance && on_socket > *visit.used + kReportDelay;
          if (!visit.counted || late) continue;
          const uint64_t open = visit.state == roster::Visit::State::open ? 1 : 0;
          --count_.voters;
          count_.unheard -= open;
          without_visit -= open;
        }
        date(without_visit, heard);
      }
    });
    for (const Visitor& visitor : std::views::values(visitors)) {
      if (visitor.previews && visitor.runs == 1) continue;
      count_.voters += visitor.voter ? 1 : 0;
      if (visitor.unheard()) add_unheard(1, visitor.heard);
    }
  }

  // An edge that is cut off may have got voters of whom the log knows nothing.
  void add_silent_edges() {
    absl::flat_hash_map<NodeId, roster::Stamp> last_told;
    for (const Roster::Life& life : std::views::values(roster_.lives)) {
      roster::Stamp& told = last_told.try_emplace(life.edge, *life.told).first->second;
      told = std::max(told, *life.told);
    }
    const auto is_silent = [&](const Roster::Life& life) {
      return !life.late && !life.summary.past_taps && *life.told >= last_told[life.edge];
    };
    const Spectators spectators(roster_, is_silent);
    for (const Roster::Life& life : std::views::values(roster_.lives)) {
      if (!is_silent(life)) continue;
      add_unheard(spectators.stranded(life), *life.told);
      if (count_.unheard == 0 && life.summary.serves_http) add_unheard(1, *life.told);
    }
  }

  VoterCount result() const {
    // The names that are kept stand for those that are not.
    const uint64_t early = std::min(count_.unheard, early_ << roster_.halvings);
    return {std::max(count_.voters, count_.unheard), count_.unheard,
            std::max(recent_, count_.unheard - early)};
  }

 private:
  roster::Stamp last_heard(const auto& entries) const {
    roster::Stamp heard = runs_of(roster_, entries).last_heard;
    for (const Entry& entry : std::views::values(entries))
      heard =
          std::max({heard, *entry.came, *entry.voted, roster_.by_visits ? *entry.heard : roster::kNoStamp});
    return heard;
  }
  void date(uint64_t unheard, roster::Stamp heard) {
    (heard >= zero_ - roster::kRecent ? recent_ : early_) += unheard;
  }
  void add_unheard(uint64_t more, roster::Stamp heard) {
    count_.unheard += more;
    date(more, heard);
  }

  const Roster& roster_;
  roster::Stamp zero_;
  VoterCount count_;
  uint64_t recent_ = 0;
  uint64_t early_ = 0;
};

void reopen(roster::Summary& summary) {
  summary.signed_off = 0;
  summary.past_taps = false;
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
  if (outdated) reopen(life.summary);
  for (auto [place, spectator] : report.spectators) {
    spectator.came.shift(shift);
    spectator.went.shift(shift);
    life.spectators.resize(std::max<size_t>(life.spectators.size(), place + 1));
    life.spectators[place] = spectator;
  }
  for (auto [name, entry] : report.entries) {
    if (outdated) entry.reopen();
    for (roster::When* when : {&entry.came, &entry.heard, &entry.missed, &entry.pictured, &entry.voted})
      when->shift(shift);
    for (roster::Visit& visit : entry.visits) visit.used.shift(shift);
    if (life.late) {
      entry.runs = entry.cleared = 0;
      // It may only have renewed its token, into a run that does not count.
      entry.flags &= ~Entry::kLeftAfterMove;
    }
    if (roster::is_kept(name, halvings)) {
      const auto first = entries.lower_bound({name, 0});
      if (by_visits && (first == entries.end() || first->first.first != name)) ++names;
      entries[{name, report.life}] = std::move(entry);
    } else {
      Runs runs;
      runs.add(entry);
      nameless += runs.nameless();
    }
  }
  while (((by_visits ? names : entries.size()) > kMostNames || entries.size() > kMostEntries) &&
         halvings < 63) {
    const roster::Name dropped = (UINT64_MAX >> ++halvings) + 1;
    for_each_name(
        [this](const auto& its) {
          nameless += runs_of(*this, its).nameless();
          if (by_visits) --names;
        },
        dropped);
    entries.erase(entries.lower_bound({dropped, 0}), entries.end());
  }
}

roster::Report Roster::thinned(roster::Report report) const {
  std::erase_if(report.entries, [this](const auto& named) {
    const auto& [name, entry] = named;
    return !roster::is_kept(name, halvings) && (by_visits || (!entry.pictured && !entry.has(Entry::kHttp)));
  });
  return report;
}

void Roster::begin_overtime() {
  overtime = true;
  for (Life& life : std::views::values(lives)) reopen(life.summary);
  for (Entry& entry : std::views::values(entries)) entry.reopen();
}

void Roster::note_zero(roster::Stamp zero) {
  if (by_visits && !first_zero) first_zero.set(zero);
}

std::optional<VoterCount> Roster::count(roster::Stamp zero) const {
  if (!whole) return std::nullopt;
  Census census(*this, first_zero ? *first_zero : zero);
  if (by_visits) {
    census.join_by_visit();
    census.add_silent_edges();
  } else {
    census.join_by_name();
  }
  return census.result();
}

}  // namespace duelcast::stage
