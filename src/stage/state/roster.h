#pragma once

#include <absl/container/btree_map.h>

#include <ranges>

#include "contracts/messages/roster.h"
#include "contracts/model/battle.h"
#include "stage/state/numbering.h"

namespace duelcast::stage {

// Who may vote in a battle, and who has been heard to the end.
//
// A *run* is one client's time as a voter at one edge. It begins with a Join, a vote without one, a sign-in
// or a first use over HTTP, and an edge answers a new voter only once the log has it. A run is *cleared* by
// the client's own word that it has no timely vote left. The rest are unheard, so whatever gets lost can only
// raise their number. spec/roster.pml models that.
//
// Each edge numbers its runs, and the log has a few bits for each number. A voter who joins and stays needs
// no more. One who moves with a pass gives its old number up for the new one. Other runs of one voter are
// tied together by the visits in their *entries*, and that voter is cleared if any of them is. An edge lists
// the entries of all who may need that, and of a small sample for the wait: see Entry::is_listed.
struct Roster {
  // Beyond either, it keeps half as many names. Movers among the others stay unheard. Without `by_visits`,
  // the first limits the entries.
  static constexpr size_t kMostNames = 65'536;
  static constexpr size_t kMostEntries = 4 * kMostNames;
  // Over all lives. Visits on HTTP are tied together by so many numbers, whether or not their names are kept.
  static constexpr size_t kMostHttpNumbers = 2'000'000;

  struct Life {
    NodeId edge = NodeId::none;
    uint64_t number = 0;
    // Its reports have come without a break from the first of these to the second.
    roster::When since;
    roster::When told;
    roster::Summary summary;
    // It began when no screen showed time any more, so its runs do not count.
    bool late = false;
    wire::Since<10> since10{};
    // By place.
    std::vector<roster::Spectator> spectators{};
    wire::Since<11> since11{};
    Numbering numbers{};
    // See Entry::is_listed, and the names that it has listed for being in that.
    uint8_t sample = 0;
    std::vector<roster::Name> sampled{};

    roster::Stamp heard_on_socket(const roster::Entry& entry) const {
      return entry.connected() ? *told : *entry.heard;
    }
    // The entry may not say so itself: see Entry::is_plain.
    bool has_answered(const roster::Entry& entry) const {
      return entry.is_plain() && entry.visits[0].state == roster::Visit::State::open &&
             numbers.heard.has(entry.visits[0].number);
    }
    // Its edge is lost if it has not reported again by then.
    roster::Stamp lapses() const { return *told + roster::stamp_of(roster::kReportEvery + 1s); }
  };

  // `now` is the battle's age. Gives the report up to which it has all of that life's.
  uint64_t take(const roster::Report& report, roster::Stamp now, bool late);
  // The same without the entries that would change nothing, so that the log need not carry them.
  roster::Report thinned(roster::Report report) const;
  // Voids the clearings of all who have not left, also in reports that come later.
  void begin_overtime();
  // Each timed close tells of its zero. Voters are recent by the first.
  void note_zero(roster::Stamp zero);
  // Empty unless it is `whole`.
  std::optional<VoterCount> count(roster::Stamp zero) const;
  // Those that are not cleared at their own edge.
  uint64_t open_runs(const Life& life) const;
  // The lives that have reported since then have listed all names that are kept after so many halvings.
  uint8_t common_sample(roster::Stamp since) const;

  // Calls visit with each name's part of `entries`, from that name on.
  void for_each_name(const auto& visit, roster::Name from = 0) const {
    for (auto first = entries.lower_bound({from, 0}), end = first; first != entries.end(); first = end) {
      while (end != entries.end() && end->first.first == first->first.first) ++end;
      visit(std::ranges::subrange(first, end));
    }
  }

  // It has been kept since the battle's creation, and no report or pass has shown that the log went back.
  bool whole = false;
  absl::btree_map<uint64_t, Life> lives;
  // By name and life.
  absl::btree_map<std::pair<roster::Name, uint64_t>, roster::Entry> entries;
  uint8_t halvings = 0;
  // Without `by_visits`: runs that only a name stood for, which is no longer kept.
  uint64_t nameless = 0;
  bool overtime = false;
  wire::Since<10> since10{};
  // A battle from before format 10 ties runs together by their names.
  bool by_visits = false;
  roster::When first_zero{};
  // With `by_visits`: how many there are in `entries`.
  uint32_t names = 0;
  wire::Since<11> since11{};
  // A battle from before format 11 lists all names, and counts runs by its edges' summaries.
  bool numbered = false;

 private:
  size_t http_numbers() const;
  void take_pass(const roster::Pass& pass);
  void set_sample(uint64_t id, uint8_t sample);
  // Whether no other life has an entry under its name.
  bool is_only_one(decltype(entries)::const_iterator entry) const;
  void limit_names();
};

}  // namespace duelcast::stage
