// A battle as the platform asks for it, and as its stage reports it.
#pragma once

#include <algorithm>
#include <optional>
#include <span>

#include "base/wire.h"
#include "contracts/model/history.h"
#include "contracts/model/media.h"
#include "contracts/model/style.h"

namespace duelcast {

// A battle in its lobby has the phase `voting` with a clock that stands still, which is how clients before
// 0.9.0 must see it.
enum class Phase : uint8_t { voting = 0, counting = 1, result = 2, ended = 3 };

// All strings are the platform's own.
struct HostSpec {
  std::string id;
  std::string name;
  std::string room;
  wire::Since<9> since9{};
  // The ID of one of the battle's teams, if it has any.
  std::string team{};
  // As she was first seated. Host has what holds now.
  bool blanked = false;
  bool muted = false;

  bool operator==(const HostSpec&) const = default;
};

struct TeamSpec {
  std::string id;
  std::string name;

  bool operator==(const TeamSpec&) const = default;
};

struct BattleSpec {
  static constexpr size_t kMaxRooms = 256;
  static constexpr uint16_t kMaxFreeVotes = 60'000;

  std::vector<HostSpec> hosts;
  Media media;
  // Voting closes after this much of the timeline, or earlier on command.
  uint32_t voting_ms = 300'000;
  // The picture shows the result for this long, and then the battle ends.
  uint32_t result_ms = 10'000;
  // The focuses and sizes that viewers may ask for, one bit each.
  uint64_t focuses = (1ULL << kFocuses) - 1;
  uint8_t sizes = 0xff;
  // The platform's own ID for the battle.
  std::string reference;
  // Rooms whose viewers may watch and vote, though they have no host here.
  std::vector<std::string> rooms;
  wire::Since<9> since9{};
  // The timed close waits for command::SignOff, so no gift that was bought in time misses it. It is off since
  // a back end that never signs off gets every result a minute late. Turn it on where gifts are paid for. See
  // journal/roster.md.
  bool await_sign_off = false;
  // For each `sub`. With a limit, a free vote that has none does not count.
  std::optional<uint16_t> free_votes_per_viewer{};
  // It waits in a lobby for command::Start.
  bool manual_start = false;
  // If the timed close finds a tie, voting goes on once for this long.
  uint32_t overtime_ms = 0;
  std::vector<TeamSpec> teams{};
  Style style{};

  bool operator==(const BattleSpec&) const = default;
};

// How often a moderator's bar on a host has been lifted. An unblanking counts for both. What she has captured
// goes out only if its capture began after the last lifting: see journal/lifted-bars.md.
struct Liftings {
  uint64_t sound = 0;
  uint64_t picture = 0;

  bool operator==(const Liftings&) const = default;
};

struct Host {
  HostSpec spec;
  // Empty once the host has left.
  std::optional<Seat> seat;
  bool blanked = false;
  // Removed by a moderator: its token no longer connects, and it cannot be seated again.
  bool removed = false;
  bool muted = false;
  // The highest Feed::since that it has had here. It outlasts the seat and the battle, so that a device which
  // the host has left stays off the air.
  uint64_t since = 0;
  wire::Since<11> since11{};
  Liftings liftings{};

  // Up to format 8, one byte holds `muted` and whether `since` follows.
  void write(wire::Writer& writer) const {
    if (writer.format() >= 9) return writer.put_fields(*this);
    writer.put(std::tie(spec, seat, blanked, removed));
    writer.put(static_cast<uint8_t>((muted ? 1 : 0) + (since != 0 ? 2 : 0)));
    if (since != 0) writer.put(since);
  }
  void read(wire::Reader& reader) {
    if (reader.format() >= 9) return reader.get_fields(*this);
    auto head = std::tie(spec, seat, blanked, removed);
    reader.get(head);
    const auto flags = reader.get<uint8_t>();
    muted = (flags & 1U) != 0;
    since = (flags & 2U) != 0 ? reader.get<uint64_t>() : 0;
  }
};

// What a host was called up to a cut, whose pictures must not change.
struct FormerName {
  HostNumber host = 0;
  Index until = 0;
  std::string name;
};

// `former` is in the order of time.
inline const std::string& name_at(Index index, HostNumber host, const std::string& now,
                                  const std::vector<FormerName>& former) {
  const auto found = std::ranges::find_if(
      former, [&](const FormerName& old) { return old.host == host && index <= old.until; });
  return found != former.end() ? found->name : now;
}

// A line that the cuts from one index and before another show.
struct Banner {
  Index from = 0;
  Index until = 0;
  std::string text;
};

inline std::string banner_at(Index index, const std::vector<Banner>& banners) {
  const auto found = std::ranges::find_if(
      banners, [index](const Banner& each) { return each.from <= index && index < each.until; });
  return found != banners.end() ? found->text : "";
}

// What the newest cut showed. All is zero once the battle has ended.
struct OnAir {
  // One bit for each seat that has a picture from its host.
  uint8_t feeding = 0;
  // In segments.
  uint64_t countdown = 0;
  bool clock_stopped = false;
};

struct Points {
  uint64_t free = 0;
  uint64_t gift = 0;

  uint64_t total() const { return free + gift; }
  bool operator==(const Points&) const = default;
};

// A battle as the tally knows it. A shard numbers its battles upwards, so a lane can refuse all those that it
// has forgotten by keeping one number.
struct Poll {
  LogId shard;
  uint64_t serial = 0;

  auto operator<=>(const Poll&) const = default;
  template <class H>
  friend H AbslHashValue(H hash, const Poll& poll) {
    return H::combine(std::move(hash), poll.shard, poll.serial);
  }
};

// Where a battle's votes go. A hash of the vote ID under `key` picks the first lane, among those that the
// battle was created with. Those may forward it to the ones that have been added since.
struct Ballot {
  Poll poll;
  std::vector<LogId> lanes;
  uint64_t key = 0;
  // So many of `lanes`, at the end.
  uint32_t added = 0;
  wire::Since<9> since9{};
  // A gift and a free vote with one ID are two votes. In battles of earlier releases they are one.
  bool kinds_apart = false;

  std::span<const LogId> first_lanes() const {
    return std::span(lanes).first(lanes.size() - std::min<size_t>(added, lanes.size()));
  }
  // The number of lanes, if it is not one of them.
  size_t position_of(const LogId& lane) const { return std::ranges::find(lanes, lane) - lanes.begin(); }
};

// A final is `lost` when a lane's disks lost counted votes. No number is published then. One that is
// `capped` has every acknowledged vote, but others were answered Verdict::full. One that is `forced` has
// them too, but its close ran out of time, and timely votes may be missing.
enum class Outcome : uint8_t { pending = 0, exact = 1, lost = 2, capped = 3, forced = 4 };

// The list of the gifts in a final. It is `missing` if the tally lost them before the stage had stored them.
enum class Ledger : uint8_t { pending = 0, stored = 1, missing = 2 };

// What a timed close knew of the battle's voters. See stage/state/roster.h.
struct VoterCount {
  uint64_t voters = 0;
  // They were not heard to the end, so their timely votes may be missing. It is never too low.
  uint64_t unheard = 0;
  // Those of them who were still heard in the last minute before zero, or later.
  uint64_t unheard_recent = 0;

  bool operator==(const VoterCount&) const = default;
};

// What a timed close waits for, and the node or region that is the cause, if one is. docs/close.md has the
// words.
struct Awaited {
  std::string what;
  std::string where{};

  bool operator==(const Awaited&) const = default;
};

// One bit for each host, by its number.
using HostSet = uint64_t;

constexpr HostSet only_host(size_t host) { return HostSet{1} << host; }
constexpr bool has_host(HostSet hosts, size_t host) { return (hosts & only_host(host)) != 0; }

// Those of `among` with the highest count.
inline HostSet with_most(std::span<const uint64_t> counts, HostSet among) {
  HostSet best = 0;
  uint64_t most = 0;
  for (size_t host = 0; host < std::min(counts.size(), kMaxHosts); ++host) {
    if (!has_host(among, host) || counts[host] < most) continue;
    if (std::exchange(most, counts[host]) < counts[host]) best = 0;
    best |= only_host(host);
  }
  return best;
}

struct Team {
  std::string name;
  HostSet hosts = 0;
};

inline uint64_t total_of(std::span<const uint64_t> counts, HostSet hosts) {
  uint64_t total = 0;
  for (size_t host = 0; host < std::min(counts.size(), kMaxHosts); ++host)
    total += has_host(hosts, host) ? counts[host] : 0;
  return total;
}

// A host's *side* is her team, or she alone if there are none.
inline HostSet side_of(size_t host, std::span<const Team> teams) {
  const auto team =
      std::ranges::find_if(teams, [host](const Team& each) { return has_host(each.hosts, host); });
  return team != teams.end() ? team->hosts : only_host(host);
}

// Those of `among` whose side has the highest total. A side keeps the points of hosts who cannot win.
inline HostSet in_front(std::span<const uint64_t> counts, HostSet among, std::span<const Team> teams) {
  if (teams.empty()) return with_most(counts, among);
  std::vector<uint64_t> totals(std::min(counts.size(), kMaxHosts));
  for (size_t host = 0; host < totals.size(); ++host) totals[host] = total_of(counts, side_of(host, teams));
  return with_most(totals, among);
}

// More voting time, which its name lets the platform add only once.
struct Extension {
  std::string name;
  uint32_t ms = 0;
};

// Committed state only.
struct Battle {
  BattleId id;
  // Rises with every change, apart from `newest`, `on_air`, `ledger`, `usage` and the running `points`.
  uint64_t version = 0;
  // As created. `hosts` below is the roster now.
  BattleSpec spec;
  Ballot ballot;
  // By host number.
  std::vector<Host> hosts;
  // One bit for each seat that has ever had a host.
  uint8_t seats_used = 0;
  Phase phase = Phase::voting;
  bool taken_down = false;
  // The index of the newest cut, if there is one. It is the last once the battle has ended.
  std::optional<Index> newest;
  Outcome outcome = Outcome::pending;
  // By host number: the final tally once there is an outcome, and the bar until then.
  std::vector<Points> points;
  WallMs created_ms = 0;
  // When voting closed, or 0.
  WallMs closed_ms = 0;
  std::optional<BattleId> next;
  // See command::Create. 0 before 0.4.0.
  uint64_t request_hash = 0;
  // How long after the final the lanes keep its vote IDs, at least. 0 before 0.4.0.
  uint32_t keep_ids_ms = 0;
  Ledger ledger = Ledger::pending;
  std::vector<FormerName> former_names;
  OnAir on_air;
  // How long its cuts keep their chunks. 0 in the results of releases before it was kept.
  uint32_t window_ms = 0;
  // The stage's wall time at its last change, which never falls. 0 before 0.5.0.
  WallMs changed_ms = 0;
  wire::Since<9> since9{};
  // Only after a timed close.
  std::optional<VoterCount> voter_count{};
  // See command::SignOff.
  bool signed_off = false;
  // Set once, with the final. Results of releases before 0.9.0 lack it, so read `winners()`.
  std::optional<HostSet> fixed_winners{};
  // The viewers who are kept out, in rising order. See person_of.
  std::vector<uint64_t> banned{};
  // Those who are kept out too, but are not shown as banned, since the next battle may lack their bans.
  std::vector<uint64_t> banned_here{};
  // When it left its lobby, or 0.
  WallMs started_ms = 0;
  std::vector<Extension> extensions{};
  bool overtime = false;
  // Her side gave the battle up.
  std::optional<HostNumber> forfeit{};
  Usage usage{};
  // Only once it is settled, or for a Read that asks, since each change takes a battle to all its watchers.
  std::optional<History> history{};
  // The recent ones, in the order of time.
  std::vector<Banner> banners{};
  wire::Since<10> since10{};
  // The fleet's format at its creation, where 9 stands for all earlier ones too. No node that lacks this
  // format has ever served it.
  Format created_in = kFirstSharedFormat;
  // How many of its bans it has not inherited. Only counted if it was created in format 10 or later.
  uint64_t own_bans = 0;
  wire::Since<11> since11{};
  // Only in the answer to a Read, once the grace is over.
  std::vector<Awaited> close_awaits{};

  bool started() const { return !spec.manual_start || started_ms != 0; }
  bool in_lobby() const { return phase == Phase::voting && !started(); }
  // By extensions and overtime.
  uint32_t added_ms() const {
    uint32_t added = overtime ? spec.overtime_ms : 0;
    for (const Extension& extension : extensions) added += extension.ms;
    return added;
  }
  // In the order of the spec.
  std::vector<Team> teams() const {
    std::vector<Team> all;
    for (const TeamSpec& team : spec.teams) {
      HostSet members = 0;
      for (size_t host = 0; host < hosts.size(); ++host)
        members |= hosts[host].spec.team == team.id ? only_host(host) : 0;
      all.push_back({team.name, members});
    }
    return all;
  }
  bool bans(uint64_t person) const {
    return std::ranges::binary_search(banned, person) || std::ranges::binary_search(banned_here, person);
  }
  HostSet removed_hosts() const {
    HostSet removed = 0;
    for (size_t host = 0; host < hosts.size(); ++host) removed |= hosts[host].removed ? only_host(host) : 0;
    return removed;
  }
  // Those of `among` who would win with that score.
  HostSet in_front(std::span<const Points> score, HostSet among) const {
    std::vector<uint64_t> totals(score.size());
    std::ranges::transform(score, totals.begin(), &Points::total);
    return duelcast::in_front(totals, among, teams());
  }
  // Several in a tie or a team. None before the final, if it is lost, or if nobody played or gave up.
  HostSet winners() const {
    if (fixed_winners) return *fixed_winners;
    return outcome == Outcome::pending ? 0 : in_front(points, ~removed_hosts());
  }
  Duration window() const { return std::chrono::milliseconds(window_ms); }
  // Higher for a later copy, even if the log has gone back in between and uses versions again.
  auto recency() const { return std::pair(changed_ms, version); }
};

using BattlePtr = std::shared_ptr<const Battle>;

// Whether viewers may ask for a layout: the battle allows it, and it names no seat that was never used.
inline bool offers(const Battle& battle, Layout layout) {
  if (!layout.valid() || (battle.spec.focuses >> layout.focus & 1U) == 0 ||
      (battle.spec.sizes >> layout.size & 1U) == 0) {
    return false;
  }
  for (const Seat seat : named_seats(layout.focus)) {
    if ((battle.seats_used >> seat & 1U) == 0) return false;
  }
  return true;
}

}  // namespace duelcast
