#include "stage/close/attendance.h"

#include <algorithm>
#include <cmath>
#include <map>
#include <ranges>
#include <set>

#include "contracts/model/deadlines.h"

namespace duelcast::stage {
namespace {

using calls::Stamp;
using calls::Voter;

Stamp earlier(Stamp stamp, Duration by) { return stamp - std::min<Stamp>(stamp, by.count()); }

// Passers-by add up on both sides, or on neither.
bool outnumber(std::span<const Voter> silent, std::span<const Voter> others) {
  if (silent.size() > others.size()) return true;
  const size_t at_once = calls::most_at_once(silent, 0s);
  return at_once >= calls::kFewVoters && at_once > calls::most_at_once(others);
}

// If most voters fell silent together, and have not been heard from `before` on: when that began at most.
std::optional<Stamp> cut_off(std::span<const Voter> sample, const Attendance::Moment& moment, Stamp before) {
  std::optional<Stamp> began;
  std::vector<Voter> silent;
  std::vector<Voter> others;
  for (const Voter& last : sample) {
    if (last.left || last.heard >= before) continue;
    const Stamp from = earlier(last.heard, calls::kTogether);
    silent.clear();
    others.clear();
    for (const Voter& voter : sample) {
      if (voter.left) {
        // Only a goodbye from after the silence began shows that the way works.
        if (earlier(voter.heard, calls::kTogether) > last.heard) others.push_back(voter);
      } else if (voter.heard > last.heard) {
        others.push_back(voter);
      } else if (voter.heard >= from) {
        silent.push_back(voter);
      }
    }
    // A few may have reasons of their own, so other signs decide.
    const bool with_hosts =
        moment.last_fed >= from && earlier(moment.last_fed, 2 * calls::kTogether) < last.heard;
    const bool telling =
        silent.size() >= calls::kFewVoters ||
        (others.empty() && (moment.deaf || (!moment.fed && (silent.size() > 1 || with_hosts))));
    if (telling && outnumber(silent, others)) began = std::min(began.value_or(from), from);
  }
  return began;
}

// The same for the voters of lost edges, once they have had the time to move. No client can bring that about,
// so they need not be most of the battle's, nor of their edge's: others may know doors that they do not.
std::optional<Stamp> stranded(std::span<const Voter> sample, std::span<const Attendance::Displaced> displaced,
                              const Attendance::Moment& moment) {
  if (!moment.due || sample.empty()) return std::nullopt;
  Stamp began = moment.hear_from;
  struct Count {
    size_t silent = 0;
    size_t moved = 0;
    size_t guessed = 0;
  };
  // By edge, so that one edge's movers do not speak for another's voters, and of all under `none`.
  std::map<NodeId, Count> counts;
  bool unreached = false;
  for (const Attendance::Displaced& each : displaced) {
    if (each.rank > sample.back().rank) break;
    const Voter& voter = *std::ranges::lower_bound(sample, each.rank, {}, &Voter::rank);
    const bool moved = each.moved || voter.rank != each.rank || voter.left || voter.heard >= moment.hear_from;
    for (const NodeId edge : {each.edge, NodeId::none}) {
      counts[edge].moved += moved ? 1 : 0;
      counts[edge].guessed += each.guessed ? 1 : 0;
      counts[edge].silent += !moved && each.traceable ? 1 : 0;
    }
    if (moved) continue;
    began = std::min(began, voter.heard);
    unreached |= each.edge_unreached;
  }
  for (const auto& [edge, count] : counts) {
    // Some always leave when their picture stops. The share is the same as for traced voters.
    if (count.silent * calls::kTracedVoters < (count.silent + count.moved) * calls::kFewVoters) continue;
    // Two samples of the same renewals rarely differ by more.
    const auto by_chance = static_cast<size_t>(3 * std::sqrt(count.guessed));
    if (count.silent >= calls::kFewVoters + (count.silent > count.moved ? 0 : by_chance)) return began;
  }
  Attendance::Moment with_sign = moment;
  with_sign.deaf = true;
  return unreached ? cut_off(sample, with_sign, moment.hear_from) : std::nullopt;
}

// Whether a few of one lost edge's traced voters have got at least that far.
bool few_of_an_edge(std::span<const Attendance::Displaced> displaced, Attendance::Trace trace) {
  std::map<NodeId, size_t> counts;
  return std::ranges::any_of(displaced, [&](const Attendance::Displaced& each) {
    return each.trace >= trace && ++counts[each.edge] == calls::kFewVoters;
  });
}

// HLS viewers answer no pings, so they count as last heard with the last request for a playlist. Anybody can
// make one, so it speaks only for the voters who have opened HLS themselves.
bool players_cut_off(const Attendance::Audience& audience, const Attendance::Moment& moment) {
  if (!moment.due) return false;
  const std::vector<uint32_t>& players = audience.players;
  std::set<uint32_t> silent;
  // A player leaves without a word. So those who have not just voted count only if the finale's video is
  // missing too.
  if (!moment.fed && audience.polled >= earlier(moment.zero, calls::kTogether))
    silent.insert(players.begin(), players.end());
  size_t voted_since = 0;
  std::set<uint32_t> idle(players.begin(), players.end());
  for (const Voter& voter : audience.sample) idle.erase(voter.rank);
  size_t unknown = 0;
  for (const Voter& voter : audience.http_voters) {
    if (voter.heard < earlier(audience.polled, calls::kVotedLately)) continue;
    idle.erase(voter.rank);
    const bool beyond_sample = players.size() == calls::kSampledVoters && voter.rank > players.back();
    if (earlier(voter.heard, calls::kPollEvery) > audience.polled) {
      ++voted_since;
      silent.erase(voter.rank);
    } else if (audience.players_in_doubt || beyond_sample ||
               std::ranges::binary_search(players, voter.rank)) {
      silent.insert(voter.rank);
    } else {
      ++unknown;
    }
  }
  // A player outlasts its token. So each that seems idle stands for one who has voted under an unknown one.
  for (const uint32_t rank : idle | std::views::take(unknown)) silent.insert(rank);
  if (silent.size() < calls::kFewVoters || voted_since >= calls::kFewVoters) return false;
  std::vector<Voter> all;
  all.reserve(silent.size());
  for (const uint32_t rank : silent) all.push_back({rank, audience.polled});
  calls::merge(all, audience.sample);
  return cut_off(all, moment, earlier(moment.hear_from, calls::kPollEvery)).has_value();
}

}  // namespace

bool Attendance::most_fell_silent(std::span<const Voter> sample, Stamp before) {
  return cut_off(sample, {.fed = true}, before).has_value();
}

bool Attendance::heard(Audience audience, const Moment& moment) {
  std::vector<Voter>& sample = audience.sample;
  const bool whole = calls::is_whole(sample);
  for (const uint32_t rank : audience.renewed) {
    std::erase_if(sample, [rank](const Voter& voter) { return voter.rank == rank; });
    if (awaited_.erase(rank) > 0) stirred_ = moment.now;
  }
  Stamp newest = 0;
  for (const Voter& voter : sample) newest = std::max(newest, voter.heard);
  const Stamp oldest = earlier(std::min(newest, moment.zero), calls::kVoterRemembered);
  std::erase_if(sample, [&](const Voter& voter) { return voter.heard < oldest; });
  if (audience.polled < oldest) audience.players.clear();

  Stamp silent_before = earlier(moment.now, calls::kClosingPingEvery + calls::kPongWait);
  if (silent_before < moment.first_call) silent_before = earlier(silent_before, calls::kPingEvery);
  if (inherited_ > earlier(moment.zero, calls::kTogether)) {
    for (const Voter& voter : sample) {
      if (!voter.left && voter.heard < std::min(inherited_, silent_before))
        awaited_.emplace(voter.rank, voter.heard);
    }
  }
  note_returns(sample, moment, silent_before);
  const bool edge_missing = moment.due && few_of_an_edge(audience.displaced, Trace::missing);
  if (edge_missing || missing_) {
    const size_t missing = std::ranges::count(audience.displaced, Trace::missing, &Displaced::trace);
    if (edge_missing || missing < *missing_) stirred_ = moment.now;
    missing_ = missing;
  }
  note_absent(audience, moment);
  const Stamp before = moment.due ? moment.hear_from : std::min(silent_before, moment.hear_from);
  std::optional<Stamp> began = cut_off(sample, moment, before);
  if (!began) began = stranded(sample, audience.displaced, moment);
  if (began) {
    for (const Voter& voter : sample) {
      if (!voter.left && voter.heard >= *began && voter.heard < before)
        awaited_.emplace(voter.rank, voter.heard);
    }
    stirred_ = moment.now;
    return false;
  }
  if ((moment.due && audience.forgotten) || players_cut_off(audience, moment)) {
    others_were_cut_off_ = true;
    stirred_ = moment.now;
    return false;
  }
  if (moment.now < moment.hear_from || (!moment.due && cut_off(sample, moment, moment.hear_from)))
    return false;
  if (moment.due && few_of_an_edge(audience.displaced, Trace::asked)) return false;
  // A client may send its open votes only at their next turn, and voters outside the sample may be slower
  // than any in it.
  const Duration quiet = awaited_.empty() && whole && !others_were_cut_off_
                             ? deadline::kVoteRetry + deadline::kTransit
                             : deadline::kQuietAfterLoss;
  return stirred_ <= earlier(moment.now, quiet);
}

// One who returns both resumes and adds to the audience. A newcomer only adds, and a reconnect only resumes.
void Attendance::note_absent(const Audience& audience, const Moment& moment) {
  for (const Voter& voter : audience.sample) {
    if (voter.resumed && resumers_.insert(voter.rank).second)
      resumed_ = std::max(resumed_, earlier(voter.heard, 1ms * voter.stayed_ms));
  }
  if (absent_ ? audience.absent < *absent_ : moment.due && audience.forgotten) {
    absent_ = audience.absent;
    grown_ = moment.now;
  }
  stirred_ = std::max(stirred_, std::min(resumed_, grown_));
}

void Attendance::note_returns(std::span<const Voter> sample, const Moment& moment, Stamp silent_before) {
  absl::btree_map<uint32_t, Stamp> still;
  for (const Voter& voter : sample) {
    const auto found = awaited_.find(voter.rank);
    if (found == awaited_.end()) continue;
    // The stamp of one pong varies a little with each call's delay.
    if (found->second < std::min(silent_before, earlier(voter.heard, deadline::kCallEvery)))
      stirred_ = moment.now;
    if (!voter.left && voter.heard < moment.hear_from)
      still[voter.rank] = std::max(found->second, voter.heard);
  }
  awaited_ = std::move(still);
}

}  // namespace duelcast::stage
