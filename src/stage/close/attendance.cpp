#include "stage/close/attendance.h"

#include <absl/container/flat_hash_map.h>
#include <absl/container/flat_hash_set.h>

#include <algorithm>
#include <set>

#include "contracts/model/deadlines.h"
#include "contracts/placement/homes.h"
#include "stage/close/weights.h"
#include "stage/state/spectators.h"

namespace duelcast::stage {
namespace {

using roster::Entry;
using roster::kFewVoters;
using roster::kNoStamp;
using roster::kReportDelay;
using roster::Stamp;
using roster::stamp_of;

constexpr Stamp kTogether = stamp_of(roster::kTogether);
// Voters who are missed within this time of each other may have gone at once, however often they report.
constexpr Stamp kAtOnce = kTogether / 2;
// An HLS audience asks for a playlist at least this often, also through a cache.
constexpr Stamp kPollEvery = 2500ms;
// So many edges near a lost one abroad are called, and have this long to answer on new links.
constexpr size_t kWitnessesAbroad = 4;
constexpr Stamp kAnswerFromAbroad = 2s;
constexpr Stamp kStillHeard = Stamp::max();

struct Margins {
  // What made a voter vanish may have struck the first of its group this long before it was last heard.
  Stamp spread = kTogether;
  // One who says goodbye counts as heard until this long before.
  Stamp before_goodbye = kTogether;
};

// Edges ping a small audience more often, so its times are too exact to join a group by themselves.
Margins margins_for(const Roster& roster) {
  constexpr size_t kSmallAudience = 32;
  const size_t names = roster.by_visits ? roster.names : roster.entries.size();
  return names <= kSmallAudience ? Margins{9500ms, 2 * kTogether} : Margins{};
}

struct Span {
  Stamp from;
  Stamp to;
  // See Weights.
  double voters = 1;
};

// When voters said goodbye.
class Goodbyes {
 public:
  // The latest comes first.
  void add(const Span& stay) {
    sums_.emplace_back(stay.to, stay.voters + (sums_.empty() ? 0 : sums_.back().second));
  }
  double since(Stamp when) const {
    const auto end =
        std::ranges::partition_point(sums_, [when](const auto& sum) { return sum.first >= when; });
    return end == sums_.begin() ? 0 : std::prev(end)->second;
  }

 private:
  std::vector<std::pair<Stamp, double>> sums_;
};

// What made it vanish may have begun at any time in the span.
struct Missing : Span {
  // When it was last heard, if that was within the span, and where. Null for an HLS player.
  Stamp heard = kNoStamp;
  const Roster::Life* life = nullptr;
  // It was connected there when that edge was lost.
  bool stranded = false;
  // Its edge that was lost at about the time when it vanished, if any.
  const Roster::Life* lost = nullptr;
  bool speaks_for_edge = false;
};

// If more went missing at one moment than have been heard at once since: the first such moment. A few may
// have reasons of their own, so they count only if nobody is heard, and there is a `sign` of an outage.
// Those who went one by one, amid half as many `goodbyes` or more, are just part of an audience that is
// leaving.
std::optional<Stamp> cut_off(std::span<const Missing> missing, std::span<const Span> heard,
                             const Goodbyes& goodbyes, const auto& sign) {
  double surplus = 0;
  for (const Missing& voter : missing) surplus += voter.voters;
  for (const Span& span : heard) surplus -= span.to == kStillHeard ? span.voters : 0;
  if (surplus <= 0) return {};
  // Time runs backwards here.
  enum Kind : uint8_t { last_heard, vanishing_began, fell_silent, vanishing_ended, came };
  std::vector<std::tuple<Stamp, Kind, double>> events;
  for (const Span& span : heard)
    events.insert(events.end(), {{span.from, came, span.voters}, {span.to, last_heard, span.voters}});
  for (const Missing& voter : missing) {
    events.insert(events.end(), {{voter.from, vanishing_began, voter.voters},
                                 {std::max(voter.from, std::min(voter.heard, voter.to - kAtOnce)),
                                  fell_silent, voter.voters},
                                 {voter.to, vanishing_ended, voter.voters}});
  }
  std::ranges::sort(events, std::greater());
  std::optional<Stamp> first;
  double present = 0;
  double most = 0;
  double group = 0;
  double silent = 0;
  // The next moment at which a few may have gone at once.
  Stamp at_once = kStillHeard;
  for (const auto& [when, kind, voters] : events) {
    if (kind == came) present -= voters;
    if (kind == last_heard) most = std::max(most, present += voters);
    if (kind == vanishing_began) group -= voters;
    if (kind == vanishing_ended) silent += voters;
    if (silent >= kFewVoters) at_once = when;
    if (kind == fell_silent) silent -= voters;
    if (kind != vanishing_ended) continue;
    group += voters;
    if (group <= most) continue;
    const bool drains = at_once > when + kTogether && 2 * goodbyes.since(when - kTogether) >= group;
    if ((group >= kFewVoters && !drains) || (most == 0 && sign(when, group))) first = when;
  }
  return first;
}

// HLS viewers answer no pings, so they count as last heard with the last request for a playlist. Anybody can
// make one, so it speaks only for the voters who have opened HLS themselves.
size_t silent_players(const Roster& roster, Stamp polled, const Attendance::Moment& moment) {
  // A player leaves without a word. So those who have not just voted count only if the finale's video is
  // missing too.
  const bool idle_too = !moment.fed && polled >= moment.zero - kTogether;
  size_t silent = 0;
  size_t idle = 0;
  size_t unknown = 0;
  size_t voted_since = 0;
  roster.for_each_name([&](const auto& entries) {
    Entry all;
    bool on_socket = false;
    bool signed_off = false;
    for (const Entry& entry : std::views::values(entries)) {
      all.flags |= entry.flags;
      if (*entry.voted > *all.voted) signed_off = entry.has(Entry::kHttpSignedOff);
      all.voted.set(std::max(*all.voted, *entry.voted));
      on_socket |= entry.state != Entry::State::none;
    }
    if (signed_off) return;
    if (*all.voted > polled + kPollEvery) {
      ++voted_since;
    } else if (*all.voted >= polled - roster::kVotedLately) {
      ++(all.has(Entry::kPlayer) ? silent : unknown);
    } else if (all.has(Entry::kPlayer) && !on_socket) {
      ++idle;
    }
  });
  // A player outlasts its token. So each that seems idle stands for one who has voted under an unknown one.
  silent += idle_too ? idle : std::min(idle, unknown);
  return silent >= kFewVoters && voted_since < kFewVoters ? silent : 0;
}

// A page whose socket ends too soon for its Leave says that over HTTP, at any edge.
bool has_left(const Entry& last, const auto& entries) {
  const auto ended = [&](const roster::Visit& visit) {
    const auto ends = [&](const roster::Visit& other) {
      return other.id == visit.id && other.state == roster::Visit::State::left;
    };
    return std::ranges::any_of(std::views::values(entries),
                               [&](const Entry& entry) { return std::ranges::any_of(entry.visits, ends); });
  };
  const bool all_listed = !last.visits.empty() && last.runs <= last.visits.size();
  return last.state == Entry::State::left || (all_listed && std::ranges::all_of(last.visits, ended));
}

// One that no edge has heard to the end.
bool has_open_visit(const auto& entries) {
  const auto any_visit = [&](const auto& holds) {
    return std::ranges::any_of(std::views::values(entries),
                               [&](const Entry& entry) { return std::ranges::any_of(entry.visits, holds); });
  };
  return any_visit([&](const roster::Visit& visit) {
    const auto ends_it = [&](const roster::Visit& other) {
      return other.id == visit.id && other.state != roster::Visit::State::open;
    };
    return visit.counted && !visit.glance && !any_visit(ends_it);
  });
}

// Of a lost life. One that has stopped in good order no longer says that it serves HTTP, and has stalled
// nobody if another edge has served playlists from then on.
bool has_stalled_players(const Roster& roster, const Roster::Life& lost) {
  const auto took_over = [&](const Roster::Life& life) {
    return *life.summary.polled > *lost.told && *life.since <= *lost.told + kPollEvery;
  };
  return *lost.summary.polled >= *lost.told - kPollEvery &&
         (lost.summary.serves_http || std::ranges::none_of(std::views::values(roster.lives), took_over));
}

// Its part of Roster::open_runs.
uint64_t listed_open(const Roster& roster, const Roster::Life& life, const Entry& entry) {
  if (!roster.numbered || entry.visits.empty()) return entry.runs - entry.cleared;
  return std::ranges::count_if(
      entry.visits, [&](const roster::Visit& visit) { return life.numbers.is_open(visit.number); });
}

Stamp last_poll(const Roster& roster) {
  Stamp polled = kNoStamp;
  for (const Roster::Life& life : std::views::values(roster.lives))
    polled = std::max(polled, *life.summary.polled);
  return polled;
}

// The lost lives in other regions that the operator has drained whole.
absl::flat_hash_set<const Roster::Life*> declared_dead(const Roster& roster, const Fleet& fleet,
                                                       const Attendance::Moment& moment) {
  const Homes& homes = fleet.homes();
  absl::flat_hash_set<const Roster::Life*> dead;
  if (homes.regions().size() == 1 || !homes.any_drains(Role::edge)) return dead;
  absl::flat_hash_set<RegionNumber> serving;
  for (const NodeId edge : fleet.with_role(Role::edge)) {
    if (!fleet.find(edge)->draining) serving.insert(homes.region_of(edge));
  }
  for (const Roster::Life& life : std::views::values(roster.lives)) {
    if (moment.now > life.lapses() && homes.is_abroad(life.edge, moment.cell) &&
        !serving.contains(homes.region_of(life.edge)))
      dead.insert(&life);
  }
  return dead;
}

}  // namespace

// The voters by their names, each by the edge that heard it last.
struct Attendance::Audience {
  Audience(const Roster& roster, const Fleet& fleet, const Moment& moment)
      : lives(roster),
        dead(declared_dead(roster, fleet, moment)),
        polled(last_poll(roster)),
        sample(roster.common_sample(std::min(moment.now, moment.zero) - stamp_of(roster::kRecent))),
        weights(roster, lives),
        margins(sample > 0 ? Margins{} : margins_for(roster)) {
    // Where edges list only a sample, most movers seem strangers. But all are listed with their visits.
    const bool by_visits = sample > 0 && roster.halvings == 0;
    if (by_visits) find_resumes(roster);
    roster.for_each_name([&](const auto& entries) { add(roster, entries, moment); });
    add_leavers();
    for (const Span& span : heard) oldest = std::max(oldest, std::min(span.to, moment.zero));
    oldest -= stamp_of(roster::kRecent);
    const auto has_gone = [this](const Missing& voter) {
      if (voter.stranded && voter.to < oldest) stranding.insert(voter.life);
      return voter.to < oldest;
    };
    std::erase_if(missing, has_gone);
    if (!by_visits) match_strangers(roster.halvings > 0);
    for (const Missing& voter : missing) {
      if (voter.stranded) stranding.insert(voter.life);
    }
  }

  void find_resumes(const Roster& roster) {
    for (const auto& [key, entry] : roster.entries) {
      if (!entry.has(Entry::kSingled) || entry.state == Entry::State::none) continue;
      for (const roster::Visit& visit : entry.visits) {
        auto& last = resumes.try_emplace(visit.id, *entry.came, key.first).first->second;
        last = std::max(last, std::pair(*entry.came, key.first));
      }
    }
  }
  // All its visits have gone on under other names, which now stand for it.
  bool is_renewed(roster::Name name, const Entry& entry) const {
    return !entry.visits.empty() && std::ranges::all_of(entry.visits, [&](const roster::Visit& visit) {
      const auto found = resumes.find(visit.id);
      return found != resumes.end() && found->second.first > *entry.came && found->second.second != name;
    });
  }

  void add(const Roster& roster, const auto& entries, const Moment& moment) {
    const roster::Name name = entries.begin()->first.first;
    const Entry* last = nullptr;
    const Roster::Life* last_life = nullptr;
    const Roster::Life* last_lost = nullptr;
    Stamp last_heard = kNoStamp;
    Stamp came = kStillHeard;
    Stamp pictured = kStillHeard;
    bool began = false;
    // An idle socket is no voter. But a sample may lack the run that it had at another edge.
    bool votes = sample > 0;
    bool through = false;
    bool singled = false;
    // For a lost edge, whose sockets may have broken before its reports stopped.
    const auto speaks = [&](const Entry& entry, const Roster::Life& life) {
      const bool just_missed = entry.state == Entry::State::silent && *entry.missed >= *life.told - kTogether;
      return moment.now > life.lapses() && (entry.connected() || just_missed) &&
             entry.has(Entry::kTraceable) && (roster.halvings == 0 || !entry.has(Entry::kRenews));
    };
    for (const auto& [key, entry] : entries) {
      const Roster::Life& life = lives.at(key.second);
      if (roster.halvings + life.sample > 0) open_runs[key.second] += listed_open(roster, life, entry);
      votes |= entry.runs > 0;
      if (entry.state == Entry::State::none || dead.contains(&life)) continue;
      const bool lost = moment.now > life.lapses();
      const Stamp when = !entry.connected() ? *entry.heard : lost ? *life.told : kStillHeard;
      if (speaks(entry, life)) {
        had[key.second] += weights.of(life, entry);
        if (last_lost == nullptr || *life.told > *last_lost->told) last_lost = &life;
      }
      if (last == nullptr || std::pair(when, entry.state) > std::pair(last_heard, last->state))
        std::tie(last, last_life, last_heard) = std::tuple(&entry, &life, when);
      came = std::min(came, *entry.came);
      if (entry.pictured) pictured = std::min(pictured, *entry.pictured);
      began |= entry.runs > 0 && !entry.has(Entry::kResumed);
      through |= entry.has(Entry::kThrough) || life.has_answered(entry);
      singled |= entry.has(Entry::kSingled);
    }
    if (last == nullptr) return add_http_voter(entries, moment);
    const bool banned =
        moment.banned != nullptr && moment.banned->contains(last->person != 0 ? last->person : name);
    const bool left = has_left(*last, entries) || banned;
    const double voters = singled ? 1 : weights.of(*last_life, *last);
    // Any other name may have begun at an edge that did not list it.
    if (roster::is_kept(name, sample) && !began && pictured != kStillHeard) strangers.push_back(pictured);
    if (last_heard == kStillHeard && last->state == Entry::State::here && !through)
      return pending.push_back({came, kStillHeard, voters});
    if (last_heard == kStillHeard) return heard.push_back({came, kStillHeard, voters});
    if (left || through)
      return (left ? leavers : heard).push_back({came, std::max(came, last_heard - kReportDelay), voters});
    if (!votes || is_renewed(name, *last)) return;
    const bool stranded = last->connected();
    const Stamp to = std::max(came, stranded ? last_life->lapses() : *last->missed);
    last_heard -= stamp_of(stranded ? roster::kQuiet : 0us);
    // One who vanished again just after its move has found no way that works.
    const bool for_edge = last_lost != nullptr && to <= *last_lost->told + roster::kQuiet;
    const Roster::Life* lost = for_edge ? last_lost : stranded ? last_life : nullptr;
    absent[for_edge ? last_lost : last_life] += voters;
    missing.push_back({{std::clamp(last_heard - margins.spread, came, to), to, voters},
                       last_heard,
                       last_life,
                       stranded,
                       lost,
                       for_edge});
    heard.push_back({came, missing.back().from, voters});
  }

  // Nothing pings it, so it is never missing by itself. See silent_players.
  void add_http_voter(const auto& entries, const Moment& moment) {
    Span stay{kStillHeard, kNoStamp};
    const Entry* last = nullptr;
    bool plays = false;
    for (const Entry& entry : std::views::values(entries)) {
      if (!entry.has(Entry::kHttp) || entry.runs == 0) continue;
      stay = {std::min(stay.from, *entry.came), std::max({stay.to, *entry.came, *entry.heard, *entry.voted})};
      if (last == nullptr || *entry.voted > *last->voted) last = &entry;
      plays |= entry.has(Entry::kPlayer);
    }
    // One who has opened HLS as a spectator has only enrolled under this name.
    has_players = has_players || has_open_visit(entries);
    if (last == nullptr) return;
    const bool may_yet_sign_off = last->runs > last->cleared && moment.now < moment.last_ping();
    if (last->signed_off > 0 || may_yet_sign_off) return heard.push_back({stay.from, kStillHeard});
    if (plays && *last->voted >= polled - roster::kVotedLately && !last->has(Entry::kHttpSignedOff))
      stay.to = std::max(stay.to, polled);
    stay.to = std::max(stay.from, stay.to - kReportDelay);
    (last->has(Entry::kHttpSignedOff) ? leavers : heard).push_back(stay);
  }

  // One who left just after a voter was missed might have been the next, so it says nothing of that one's
  // group.
  void add_leavers() {
    std::ranges::sort(missing, std::greater(), &Missing::to);
    std::ranges::sort(leavers, std::greater(), &Span::to);
    auto next = missing.begin();
    Stamp began = kStillHeard;
    for (const Span& span : leavers) {
      for (; next != missing.end() && next->to >= span.to - margins.before_goodbye; ++next)
        began = std::min(began, next->from);
      const Stamp until = std::clamp(began, span.to - margins.before_goodbye - margins.spread,
                                     span.to - margins.before_goodbye);
      heard.push_back({span.from - (span.to - until), until, span.voters});
      goodbyes.add(span);
    }
  }

  // A voter who renews its token as it moves comes as a *stranger*. So each of those stands for one who lost
  // its picture at the same time, and first for a lost edge's. A sample of the names is too rough for that.
  void match_strangers(bool sampled) {
    std::multiset<Stamp> left_over(strangers.begin(), strangers.end());
    std::ranges::stable_sort(
        missing, {}, [&](const Missing& voter) { return std::pair(voter.stranded == sampled, voter.to); });
    std::vector<Missing> rest;
    for (const Missing& voter : missing) {
      const auto stranger = left_over.lower_bound(voter.from - 2s);
      const bool renewed =
          stranger != left_over.end() && *stranger <= voter.to + 2s && !(sampled && voter.speaks_for_edge);
      renewed ? void(left_over.erase(stranger)) : rest.push_back(voter);
    }
    missing = std::move(rest);
  }

  // Whether a lost life had anybody who has been heard nowhere since.
  bool may_be_at(const Roster& roster, uint64_t id, const Spectators& spectators) const {
    const Roster::Life& life = roster.lives.at(id);
    if (dead.contains(&life)) return false;
    const auto listed = open_runs.find(id);
    const bool has_unlisted = roster.halvings + life.sample > 0 &&
                              roster.open_runs(life) > (listed != open_runs.end() ? listed->second : 0);
    return stranding.contains(&life) || has_unlisted || spectators.stranded(life) > 0 ||
           life.summary.serves_http;
  }

  // Whether over three quarters of a lost life's voters have left or are heard elsewhere, and it had only
  // sockets. The rest have been told of the same edges.
  bool has_mostly_moved(const Roster& roster, uint64_t id, const Spectators& spectators) const {
    const Roster::Life& life = roster.lives.at(id);
    const auto all = had.find(id);
    const auto some = absent.find(&life);
    return all != had.end() && (some == absent.end() || 4 * some->second < all->second) &&
           spectators.stranded(life) == 0 && !life.summary.serves_http;
  }

  LifeIndex lives;
  // No close waits for their voters.
  absl::flat_hash_set<const Roster::Life*> dead;
  // When an HLS player last asked for a playlist.
  Stamp polled;
  bool has_players = false;
  // All edges list the names that are kept after so many halvings.
  uint8_t sample;
  Weights weights;
  Margins margins;
  std::vector<Missing> missing;
  std::vector<Span> heard;
  std::vector<Span> leavers;
  Goodbyes goodbyes;
  // Those who are connected, and have yet to answer the last ping.
  std::vector<Span> pending;
  std::vector<Stamp> strangers;
  // By visit: when its last listed socket came, and under which name.
  absl::flat_hash_map<uint64_t, std::pair<Stamp, roster::Name>> resumes;
  // Of each lost life: its voters whom another edge would report.
  absl::btree_map<uint64_t, double> had;
  // Of each life: those who are missing, however long ago.
  absl::flat_hash_map<const Roster::Life*, double> absent;
  // The lost lives that had a voter who has been heard nowhere since, however long ago.
  absl::flat_hash_set<const Roster::Life*> stranding;
  // In a sample of the names: each life's runs that are not cleared.
  absl::flat_hash_map<uint64_t, uint64_t> open_runs;
  // Those who were missed before this have gone.
  Stamp oldest = kNoStamp;
};

bool Attendance::Return::sufficed() const {
  return to + deadline::kCallEvery >= from + deadline::kQuietAfterLoss;
}

void Attendance::answered(NodeId edge, uint64_t life, Stamp now) {
  if (!sought_.contains(edge)) return;
  answered_[edge] = now;
  Return& back = returns_.try_emplace(edge, Return{life, now, now}).first->second;
  if (back.life == life && back.sufficed()) return;
  back = {life, back.life == life && now < back.to + deadline::kWatcherLost ? back.from : now, now};
}

bool Attendance::is_back(const Roster& roster, const Roster::Life& lost) const {
  const auto found = returns_.find(lost.edge);
  if (found != returns_.end() && found->second.from > *lost.told && found->second.sufficed()) return true;
  return std::ranges::any_of(std::views::values(roster.lives), [&](const Roster::Life& later) {
    return later.edge == lost.edge && *later.since > *lost.told &&
           *later.told >= *later.since + deadline::kQuietAfterLoss;
  });
}

// No client can make an edge fail, so its voters need not be most of the battle's, nor of its own: others may
// know doors that they do not. Some always leave when their picture stops, though.
std::optional<Stamp> Attendance::stranded(const Roster& roster, const Audience& audience, Stamp zero) const {
  struct Count {
    double had = 0;
    double missing = 0;
  };
  // By edge, so that one edge's movers do not speak for another's voters, and of all under `none`.
  absl::btree_map<NodeId, Count> counts;
  absl::flat_hash_map<const Roster::Life*, double> missing;
  for (const Missing& voter : audience.missing)
    missing[voter.lost] += voter.speaks_for_edge ? voter.voters : 0;
  Stamp first = kStillHeard;
  for (const auto& [number, had] : audience.had) {
    const Roster::Life& life = roster.lives.at(number);
    if (*life.told < zero - roster::kRecent || is_back(roster, life)) continue;
    for (const NodeId edge : {life.edge, NodeId::none}) {
      counts[edge].had += had;
      counts[edge].missing += missing[&life];
    }
    first = std::min(first, *life.told);
  }
  const bool any = std::ranges::any_of(std::views::values(counts), [](const Count& count) {
    return count.missing >= kFewVoters && 4 * count.missing >= count.had;
  });
  return any ? std::optional(first) : std::nullopt;
}

// The edges of a region that is silent as a whole may well be running, and hold votes. So it is awaited,
// unless all whom those edges served on sockets have left or are heard elsewhere.
std::optional<Stamp> Attendance::parted(const Roster& roster, const Audience& audience, const Fleet& fleet,
                                        const Moment& moment) {
  const Homes& homes = fleet.homes();
  const auto is_lost_abroad = [&](const Roster::Life& life) {
    return moment.now > life.lapses() && homes.is_abroad(life.edge, moment.cell);
  };
  const Spectators spectators(roster, is_lost_abroad);
  absl::btree_map<RegionNumber, const Roster::Life*> regions;
  for (const auto& [number, life] : roster.lives) {
    if (!is_lost_abroad(life)) continue;
    if (!audience.may_be_at(roster, number, spectators) || is_back(roster, life)) continue;
    sought_.insert(life.edge);
    const Roster::Life*& last = regions[homes.region_of(life.edge)];
    if (last == nullptr || *life.told > *last->told) last = &life;
  }
  std::optional<Stamp> first;
  silent_abroad_ = NodeId::none;
  for (const Roster::Life* last : std::views::values(regions)) {
    const NodeId lost = last->edge;
    const auto speaks = [&](NodeId edge, Stamp heard) {
      return moment.now < heard + deadline::kWatcherLost && fleet.find(edge) != nullptr &&
             !homes.is_abroad(edge, lost);
    };
    for (const NodeId edge : homes.apart(homes.machine_of(lost), Role::edge, 0, kWitnessesAbroad))
      sought_.insert(edge);
    if (std::ranges::none_of(answered_, [&](const auto& each) { return speaks(each.first, each.second); }) &&
        std::ranges::none_of(std::views::values(roster.lives),
                             [&](const Roster::Life& life) { return speaks(life.edge, *life.told); }))
      std::tie(first, silent_abroad_) = std::pair(std::min(first.value_or(kStillHeard), *last->told), lost);
  }
  return first;
}

// An edge that stops in good order has ended its sockets by its last report.
void Attendance::find_vacated(const Roster& roster, const Audience& audience, const Moment& moment) {
  const auto is_lost = [&](const Roster::Life& life) { return moment.now > life.lapses(); };
  const Spectators spectators(roster, is_lost);
  absl::flat_hash_set<const Roster::Life*> just_missed;
  for (const Missing& voter : audience.missing) {
    if (voter.to >= *voter.life->told - kTogether) just_missed.insert(voter.life);
  }
  vacated_.clear();
  has_stranded_ = false;
  has_players_ = audience.has_players && audience.polled >= moment.zero - kPollEvery;
  for (const auto& [id, life] : roster.lives) {
    if (!is_lost(life)) continue;
    has_lost_players_ |= has_stalled_players(roster, life);
    const bool all_moved = !just_missed.contains(&life) && !audience.may_be_at(roster, id, spectators);
    has_stranded_ |= !all_moved && moment.now < *life.told + deadline::kMoverAwaited;
    if (all_moved || audience.has_mostly_moved(roster, id, spectators)) vacated_.insert(id);
  }
}

bool Attendance::heard(const Roster& roster, const Fleet& fleet, const Moment& moment) {
  const Audience audience(roster, fleet, moment);
  find_vacated(roster, audience, moment);
  bool outage = false;
  bool deaf = false;
  absl::flat_hash_set<const Roster::Life*> seen;
  for (const Missing& voter : audience.missing) {
    deaf |= !voter.stranded && voter.life->summary.deaf;
    if (voter.lost == nullptr || !seen.insert(voter.lost).second) continue;
    const NodeId edge = voter.lost->edge;
    sought_.insert(edge);
    // An edge that no node reaches may be running yet, and hold their votes.
    outage |= moment.due && fleet.find(edge) != nullptr && !returns_.contains(edge) &&
              !is_back(roster, *voter.lost);
  }
  const auto sign = [&](Stamp when, double group) {
    const bool with_hosts =
        moment.last_fed >= when - roster::kQuiet - kTogether && moment.last_fed < when + 2 * kTogether;
    // Their goodbyes show that clients still got through.
    const bool reached = audience.goodbyes.since(when + 1ms) >= kFewVoters;
    return outage || (!reached && (deaf || (!moment.fed && (group > 1 || with_hosts))));
  };

  std::vector<Missing> missing = audience.missing;
  std::vector<Span> heard = audience.heard;
  heard.insert(heard.end(), audience.pending.begin(), audience.pending.end());
  std::optional<Stamp> began = cut_off(missing, heard, audience.goodbyes, sign);
  if (!began && moment.due) began = stranded(roster, audience, moment.zero);
  const std::optional<Stamp> silent_region = parted(roster, audience, fleet, moment);
  parted_since_ = silent_region ? std::min(parted_since_, moment.now) : kStillHeard;
  if (!began && parted_since_ <= moment.now - kAnswerFromAbroad) {
    began = silent_region;
    players_were_cut_off_ |= std::ranges::any_of(
        std::views::values(roster.lives), [](const Roster::Life& life) { return life.summary.serves_http; });
  }

  const Stamp polled = audience.polled;
  if (!began && moment.due && polled > std::max(audience.oldest, kNoStamp) &&
      polled + kPollEvery < moment.deadline - deadline::kLastTap) {
    missing.resize(missing.size() + silent_players(roster, polled, moment),
                   {{polled - kTogether, polled + kPollEvery}});
    began = cut_off(missing, heard, audience.goodbyes, sign);
    players_were_cut_off_ |= began.has_value();
  }

  if (began) awaited_from_ = std::min(awaited_from_, *began);
  const size_t awaited = std::ranges::count_if(
      audience.missing, [this](const Missing& voter) { return voter.to >= awaited_from_; });
  const bool returning = moment.now < stirred_ + deadline::kQuietAfterLoss;
  if (const bool fewer = awaited < std::exchange(awaited_, awaited); began || (fewer && returning))
    stirred_ = moment.now;
  // A client may send its open votes only at their next turn.
  const bool all_back = awaited == 0 && audience.pending.empty() && !players_were_cut_off_;
  if (moment.now < stirred_ + (all_back ? deadline::kResent : deadline::kQuietAfterLoss)) return false;
  if (silent_region || moment.now < moment.last_ping()) return false;

  // Each of the pending is soon either heard or missing. The close waits to see if that can matter.
  missing = audience.missing;
  for (const auto& [came, to, voters] : audience.pending) {
    missing.push_back({{std::max(came, moment.zero - kTogether), std::max(came, moment.now), voters}});
  }
  return !cut_off(missing, audience.heard, audience.goodbyes, sign);
}

}  // namespace duelcast::stage
