// A *sample* of a battle's voters: the tokens of lowest rank, in order. Samples from many edges merge into
// the sample of all, in which a voter who has moved appears once.
#pragma once

#include <absl/container/btree_set.h>

#include <span>

#include "contracts/messages/calls.h"
#include "contracts/model/deadlines.h"
#include "contracts/model/grant.h"

namespace duelcast::calls {

// Those who have left take none of these places. As many of them may stand in between.
inline constexpr size_t kSampledVoters = 64;
// Fewer could all be on bad links of their own.
inline constexpr size_t kFewVoters = 4;
// The close asks for so many of each lost edge's voters by their ranks.
inline constexpr size_t kTracedVoters = 16;

// An edge pings a sampled voter this often, and more often once its battle calls.
inline constexpr Duration kPingEvery = 5s;
inline constexpr Duration kClosingPingEvery = 1s;
// For a ping's wait, its round trip and the next call.
inline constexpr Duration kPongWait = 1500ms;
// Voters who are cut off at one moment were last heard within this time.
inline constexpr Duration kTogether = kPingEvery + kPongWait;
// A voter who was last heard this long before another, and before zero, has gone for reasons of its own.
inline constexpr Duration kVoterRemembered = 60s;
// A close judges a voter's age as at zero, however late it comes.
inline constexpr Duration kVoterKept = kVoterRemembered + deadline::kGrace + deadline::kLatestClose;
// An edge tells the stage of its sample at least this often.
inline constexpr Duration kTellEvery = 2500ms;

// One who votes over HTTP counts as watching for this long.
inline constexpr Duration kVotedLately = 15s;
// An HLS audience asks for a playlist at least this often, also through a cache.
inline constexpr Duration kPollEvery = 2500ms;

uint32_t rank_of(const Grant& grant, const Battle& battle);
void add_to_lowest(absl::btree_set<uint32_t>& ranks, uint32_t rank);

inline Stamp stamp_of(Time time) { return (time - kLongAgo).count(); }
inline uint32_t age_ms(Time then, Time now) { return static_cast<uint32_t>((now - then) / 1ms); }

// Of two words about one voter, the higher holds. A voter says goodbye to one edge while another has yet to
// ping it again.
inline Time recency(Time heard, bool connected) { return heard + (connected ? kPingEvery : 0s); }

// It has room for more, so it leaves nobody out.
bool is_whole(std::span<const Voter> sample);
void merge(std::vector<Voter>& sample, std::span<const Voter> more);
// One who follows another adds nobody, be it a passer-by or a renewed token.
// A socket that ended without a word counts for `linger` beyond its last pong.
size_t most_at_once(std::span<const Voter> voters, Duration linger = kPingEvery);

// Ranks are spread evenly, so the lowest tell how many voters there are.
struct Headcount {
  size_t seen = 0;
  // So many of them lie up to the rank to which nobody is left out.
  size_t within = 0;
  uint32_t last_rank = UINT32_MAX;

  static Headcount of_connected(std::span<const Voter> sample);
  uint32_t likely() const { return scaled(static_cast<double>(within)); }
  // Less the sample's standard error.
  uint32_t cautious() const;

 private:
  uint32_t scaled(double count) const;
};

}  // namespace duelcast::calls
