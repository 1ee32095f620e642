#include "stage/attendance.h"

#include <algorithm>
#include <utility>

#include "contracts/model/deadlines.h"

namespace duelcast::stage {
namespace {

using calls::Stamp;
using calls::Voter;

Stamp earlier(Stamp stamp, Duration by) { return stamp - std::min<Stamp>(stamp, by.count()); }

// Whether the hosts' video was last on air about when one who was last `heard` then fell silent.
bool with_hosts(Stamp heard, const Attendance::Moment& moment) {
  return moment.last_fed >= earlier(heard, calls::kTogether) &&
         earlier(moment.last_fed, 2 * calls::kTogether) < heard;
}

// If most voters fell silent together, and have not been heard from `before` on: when that began at most.
std::optional<Stamp> cut_off(std::span<const Voter> sample, const Attendance::Moment& moment, Stamp before) {
  std::optional<Stamp> began;
  for (const Voter& last : sample) {
    if (last.left || last.heard >= before) continue;
    const Stamp from = earlier(last.heard, calls::kTogether);
    size_t silent = 0;
    size_t others = 0;
    for (const Voter& voter : sample) {
      if (voter.left) {
        // Only a goodbye from after the silence began shows that the way works.
        others += earlier(voter.heard, calls::kTogether) > last.heard ? 1 : 0;
      } else if (voter.heard >= from) {
        ++(voter.heard > last.heard ? others : silent);
      }
    }
    // A few may have reasons of their own, so other signs decide.
    const bool telling =
        silent >= calls::kFewVoters ||
        (others == 0 && (moment.deaf || (!moment.fed && (silent > 1 || with_hosts(last.heard, moment)))));
    if (telling && silent > others) began = std::min(began.value_or(from), from);
  }
  return began;
}

// The same for the voters of lost edges, once they have had the time to move. No client can bring that about,
// so they need not be most of the battle's.
std::optional<Stamp> stranded(std::span<const Voter> sample, std::span<const Attendance::Displaced> displaced,
                              const Attendance::Moment& moment) {
  if (!moment.due || sample.empty()) return std::nullopt;
  Stamp began = moment.hear_from;
  size_t silent = 0;
  size_t moved = 0;
  bool unreached = false;
  for (const Attendance::Displaced& each : displaced) {
    if (each.rank > sample.back().rank) break;
    const Voter& voter = *std::ranges::lower_bound(sample, each.rank, {}, &Voter::rank);
    if (each.moved || voter.rank != each.rank || voter.left || voter.heard >= moment.hear_from) {
      ++moved;
      continue;
    }
    silent += each.traceable ? 1 : 0;
    began = std::min(began, voter.heard);
    unreached |= each.edge_unreached;
  }
  if (silent >= calls::kFewVoters && silent > moved) return began;
  Attendance::Moment with_sign = moment;
  with_sign.deaf = true;
  return unreached ? cut_off(sample, with_sign, moment.hear_from) : std::nullopt;
}

// Tokens that use HTTP answer no pings, so they count as last heard with a `sign` that they share. It says
// nothing of their way if as many as make an audience have voted since.
bool silent_since(Stamp sign, std::vector<Voter> silent, const Attendance::Audience& audience,
                  const Attendance::Moment& moment) {
  const auto voted_since = [&](const Voter& voter) { return earlier(voter.heard, calls::kPollEvery) > sign; };
  if (std::cmp_greater_equal(std::ranges::count_if(audience.http_voters, voted_since), calls::kFewVoters))
    return false;
  for (Voter& voter : silent) voter.heard = sign;
  for (const Voter& voter : audience.http_voters) {
    if (voted_since(voter)) std::erase_if(silent, [&](const Voter& each) { return each.rank == voter.rank; });
  }
  calls::merge(silent, {});
  if (silent.size() < calls::kFewVoters) return false;
  calls::merge(silent, audience.sample);
  return cut_off(silent, moment, earlier(moment.hear_from, calls::kPollEvery)).has_value();
}

std::vector<Voter> voting_until(Stamp sign, const Attendance::Audience& audience) {
  std::vector<Voter> voters = audience.http_voters;
  std::erase_if(voters, [&](const Voter& voter) { return voter.heard < earlier(sign, calls::kVotedLately); });
  return voters;
}

// Anybody can ask for a playlist, so that is a sign only of the voters who have opened HLS themselves. A
// player leaves without a word. So those who have not just voted count only if the hosts' video is no sign
// that the way works.
bool players_cut_off(const Attendance::Audience& audience, const Attendance::Moment& moment) {
  const std::vector<uint32_t>& players = audience.players;
  std::vector<Voter> silent = voting_until(audience.polled, audience);
  std::erase_if(silent, [&](const Voter& voter) {
    const bool beyond_sample = players.size() == calls::kSampledVoters && voter.rank > players.back();
    return !beyond_sample && !std::ranges::binary_search(players, voter.rank);
  });
  const bool way_in_doubt = moment.last_fed == 0 ? audience.polled >= earlier(moment.zero, calls::kTogether)
                                                 : with_hosts(audience.polled, moment);
  if (!moment.fed && way_in_doubt) {
    for (const uint32_t rank : players) silent.push_back({rank});
  }
  return silent_since(audience.polled, std::move(silent), audience, moment);
}

// The only sign of those who just vote is that the hosts' video stopped before zero, and all else with it.
bool all_cut_off(const Attendance::Audience& audience, const Attendance::Moment& moment) {
  Stamp newest = audience.polled;
  for (const Voter& voter : audience.sample) newest = std::max(newest, voter.heard);
  if (moment.fed || moment.last_fed == 0 || moment.last_fed >= moment.zero ||
      earlier(newest, calls::kPollEvery) > moment.last_fed)
    return false;
  std::vector<Voter> silent = voting_until(moment.last_fed, audience);
  std::erase_if(silent, [&](const Voter& voter) {
    return std::ranges::binary_search(audience.sample, voter.rank, {}, &Voter::rank);
  });
  return silent_since(moment.last_fed, std::move(silent), audience, moment);
}

}  // namespace

bool Attendance::heard(Audience audience, const Moment& moment) {
  std::vector<Voter>& sample = audience.sample;
  const bool whole = calls::is_whole(sample);
  Stamp newest = 0;
  for (const Voter& voter : sample) newest = std::max(newest, voter.heard);
  const Stamp oldest = earlier(std::min(newest, moment.zero), calls::kVoterRemembered);
  std::erase_if(sample, [&](const Voter& voter) { return voter.heard < oldest; });
  if (audience.polled < oldest) audience.players.clear();

  Stamp silent_before = earlier(moment.now, calls::kClosingPingEvery + calls::kPongWait);
  if (silent_before < moment.first_call) silent_before = earlier(silent_before, calls::kPingEvery);
  note_returns(sample, moment, silent_before);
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
  if (moment.due && (players_cut_off(audience, moment) || all_cut_off(audience, moment))) {
    http_was_cut_off_ = true;
    stirred_ = moment.now;
    return false;
  }
  if (moment.now < moment.hear_from || (!moment.due && cut_off(sample, moment, moment.hear_from)))
    return false;
  // A client may send its open votes only at their next turn, and voters outside the sample may be slower
  // than any in it.
  const Duration quiet = awaited_.empty() && whole && !http_was_cut_off_
                             ? deadline::kVoteRetry + deadline::kTransit
                             : deadline::kQuietAfterLoss;
  return stirred_ <= earlier(moment.now, quiet);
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
