#include "stage/state/census.h"

#include <absl/container/flat_hash_map.h>

#include <algorithm>

#include "stage/state/life_index.h"
#include "stage/state/named_runs.h"
#include "stage/state/spectators.h"

namespace duelcast::stage {
namespace {

using roster::Entry;
using roster::kReportDelay;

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

// It begins with each life's own runs. Those that have entries are then taken out, and counted by visits.
class Census {
 public:
  Census(const Roster& roster, roster::Stamp zero) : roster_(roster), zero_(zero) {
    for (const Roster::Life& life : std::views::values(roster.lives)) {
      if (life.late && !roster.numbered) continue;
      const uint64_t runs = roster.numbered ? life.numbers.voters() : life.summary.began;
      count_.voters += runs - (life.late ? 0 : std::min(runs, life.summary.repeats));
      count_.unheard += roster.open_runs(life);
    }
  }

  void join_by_name() {
    count_.voters += roster_.nameless;
    count_.unheard += roster_.nameless;
    roster_.for_each_name([&](const auto& entries) {
      const NamedRuns runs = runs_of(roster_, entries);
      const uint64_t back = runs.came_back() ? 1 : 0;
      count_.voters += runs.by_name();
      count_.unheard += runs.by_name() + back - runs.cleared_by_name();
      date(runs.open() + back, last_heard(entries));
    });
  }

  void join_by_visit() {
    Visitors visitors(roster_.entries.size());
    roster_.for_each_name([&](const auto& entries) {
      const roster::Stamp heard = last_heard(entries);
      const roster::Stamp on_socket = last_on_socket(entries);
      // Its client may go on under another `sub` with the same visit, which the ban does not clear.
      const bool banned = std::ranges::any_of(std::views::values(entries),
                                              [](const Entry& entry) { return entry.has(Entry::kBanned); });
      for (const auto& [key, entry] : entries) {
        const Roster::Life& life = lives_.at(key.second);
        const bool answered = life.has_answered(entry);
        uint64_t without_visit = entry.runs - entry.cleared;
        for (roster::Visit visit : entry.visits) {
          if (!life.numbers.passless.empty() || roster_.halvings > 0) with_entry_[&life].add(visit.number);
          const bool counted = visit.counted && !life.late;
          const bool open = counted && visit.state == roster::Visit::State::open;
          const bool in_voters = roster_.numbered ? life.numbers.counts(visit.number) : counted;
          const bool in_unheard = roster_.numbered ? life.numbers.is_open(visit.number) : open;
          if (answered) visit.state = roster::Visit::State::signed_off;
          // An entry may be reported later than its number.
          if (in_unheard) visit.state = roster::Visit::State::open;
          Visitor& visitor = visitors[banned ? visit.id ^ key.first : visit.id];
          visitor.add(visit, counted || in_voters || (visit.counted && visit.used), heard);
          visitor.previews = visit.glance && on_socket > *visit.used + kReportDelay;
          count_.voters -= in_voters ? 1 : 0;
          count_.unheard -= in_unheard ? 1 : 0;
          listed_[&life] += in_unheard ? 1 : 0;
          without_visit -= open ? 1 : 0;
        }
        listed_[&life] += without_visit;
        date(without_visit, heard);
      }
    });
    for (const Roster::Life& life : std::views::values(roster_.lives)) add_passless(life, visitors);
    for (const Visitor& visitor : std::views::values(visitors)) {
      if (visitor.previews && visitor.runs == 1) continue;
      count_.voters += visitor.voter ? 1 : 0;
      if (visitor.unheard()) add_unheard(1, visitor.heard);
    }
  }

  // A visit on HTTP whose name the roster has dropped is one voter, and is cleared at any edge.
  void join_by_http_numbers() {
    struct Runs {
      uint32_t counted = 0;
      uint32_t open = 0;
      bool cleared = false;
    };
    if (roster_.halvings == 0) return;
    absl::flat_hash_map<uint64_t, Runs> visits;
    for (const Roster::Life& life : std::views::values(roster_.lives)) {
      const Numbering& numbers = life.numbers;
      const NumberSet& with_entry = with_entry_[&life];
      for (const auto& [number, id] : numbers.http) {
        if (with_entry.has(number)) continue;
        Runs& runs = visits[id];
        runs.counted += numbers.counts(number) ? 1 : 0;
        runs.open += numbers.is_open(number) ? 1 : 0;
        runs.cleared |= numbers.heard.has(number) || (numbers.counts(number) && !numbers.staying.has(number));
      }
    }
    for (const Runs& runs : std::views::values(visits)) {
      count_.voters -= runs.counted - std::min(runs.counted, 1U);
      count_.unheard -= runs.open - std::min(runs.open, runs.cleared ? 0U : 1U);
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
    const uint64_t early = std::min(count_.unheard, (early_ << roster_.halvings) + early_unlisted());
    return {std::max(count_.voters, count_.unheard), count_.unheard,
            std::max(recent_, count_.unheard - early)};
  }

 private:
  using Visitors = absl::flat_hash_map<uint64_t, Visitor>;

  // A mover without a pass is listed where it has arrived, but its first edge may have told only its visit.
  void add_passless(const Roster::Life& life, Visitors& visitors) {
    using enum roster::Visit::State;
    const NumberSet& with_entry = with_entry_[&life];
    for (const auto& [number, id] : life.numbers.passless) {
      const auto found = visitors.find(id);
      if (found == visitors.end() || with_entry.has(number) || !life.numbers.counts(number)) continue;
      const uint64_t unheard = life.numbers.is_open(number) ? 1 : 0;
      found->second.add({.id = id, .state = unheard > 0 ? open : came_late}, true, *life.told);
      --count_.voters;
      count_.unheard -= unheard;
      listed_[&life] += unheard;
    }
  }

  // An edge that leaves a voter out of its sample has heard it until its last report.
  uint64_t early_unlisted() const {
    uint64_t early = 0;
    for (const Roster::Life& life : std::views::values(roster_.lives)) {
      if (life.sample == 0 || *life.told >= zero_ - roster::kRecent) continue;
      const uint64_t open = roster_.open_runs(life);
      const auto listed = listed_.find(&life);
      early += open - std::min(open, listed != listed_.end() ? listed->second << roster_.halvings : 0);
    }
    return early;
  }
  roster::Stamp last_on_socket(const auto& entries) const {
    roster::Stamp heard = roster::kNoStamp;
    for (const auto& [key, entry] : entries) {
      if (entry.state != Entry::State::none)
        heard = std::max(heard, lives_.at(key.second).heard_on_socket(entry));
    }
    return heard;
  }
  roster::Stamp last_heard(const auto& entries) const {
    roster::Stamp heard = last_on_socket(entries);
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
  LifeIndex lives_{roster_};
  roster::Stamp zero_;
  VoterCount count_;
  uint64_t recent_ = 0;
  uint64_t early_ = 0;
  // How many of each life's open runs have an entry.
  absl::flat_hash_map<const Roster::Life*, uint64_t> listed_;
  absl::flat_hash_map<const Roster::Life*, NumberSet> with_entry_;
};

}  // namespace

VoterCount take_census(const Roster& roster, roster::Stamp zero) {
  Census census(roster, zero);
  if (roster.by_visits) {
    census.join_by_visit();
    census.join_by_http_numbers();
    census.add_silent_edges();
  } else {
    census.join_by_name();
  }
  return census.result();
}

}  // namespace duelcast::stage
