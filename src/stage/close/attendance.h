#pragma once

#include <absl/container/btree_map.h>

#include "common/votes/voter_sample.h"

namespace duelcast::stage {

// Whether a closing battle's voters are being heard, by a sample of them.
//
// Voters who fall silent one by one have gone. When most fall silent together, or a quarter of a lost edge's
// are heard nowhere else, they may be *cut off*, and the close waits for them. It then waits for the rest
// too, for as long as some keep coming back.
class Attendance {
 public:
  // All times are stamps of the leader's calls.
  struct Moment {
    calls::Stamp now = 0;
    calls::Stamp first_call = 0;
    calls::Stamp zero = 0;
    // A voter who has answered a ping from this time on has sent all its timely votes.
    calls::Stamp hear_from = 0;
    // The marks are so recent that those who are well have answered it.
    bool due = false;
    // What else is known of the way in: see Mark::deaf, and whether a host's chunks come.
    bool deaf = false;
    bool fed = false;
    // When a host was last on air.
    calls::Stamp last_fed = 0;
  };

  // What the edges say of a voter whom the calls ask for by its rank.
  enum class Trace : uint8_t { none, asked, missing };

  // A voter who was answering at an edge when that was lost.
  struct Displaced {
    uint32_t rank = 0;
    bool moved = false;
    // The edge may be running yet, and hold its votes.
    bool edge_unreached = false;
    // Another edge would report it if it had come there.
    bool traceable = false;
    NodeId edge = NodeId::none;
    // It counts as moved by a stranger who was drawn from a sample.
    bool guessed = false;
    Trace trace = Trace::none;
  };

  struct Audience {
    std::vector<calls::Voter> sample;
    std::vector<Displaced> displaced{};
    // Those who vote over HTTP, each heard at its last vote.
    std::vector<calls::Voter> http_voters{};
    // The ranks that have opened HLS, in order, and when anybody last asked for a playlist.
    std::vector<uint32_t> players{};
    calls::Stamp polled = 0;
    // The ranks in the sample whose voters are back under other tokens.
    std::vector<uint32_t> renewed{};
    // A restart may have wiped out some of the players.
    bool players_in_doubt = false;
    // It has wiped out most of the sample, and they have not come back.
    bool forgotten = false;
    // See Turnout::absent.
    size_t absent = 0;
  };

  // At least a few, and together. They have not been heard from `before` on.
  static bool most_fell_silent(std::span<const calls::Voter> sample, calls::Stamp before);
  // Says whether the close need not wait for anyone.
  bool heard(Audience audience, const Moment& moment);
  calls::Stamp stirred() const { return stirred_; }
  // The last leader may have been waiting then, for those who have been silent since.
  void inherit(calls::Stamp waiting) { inherited_ = waiting; }

 private:
  void note_absent(const Audience& audience, const Moment& moment);
  void note_returns(std::span<const calls::Voter> sample, const Moment& moment, calls::Stamp silent_before);

  // By rank: when each was last heard.
  absl::btree_map<uint32_t, calls::Stamp> awaited_;
  // When they were last cut off, or one last came back.
  calls::Stamp stirred_ = 0;
  calls::Stamp inherited_ = 0;
  // Voters were awaited who are not in the sample.
  bool others_were_cut_off_ = false;
  // How many traced voters are missing, from when an edge's were first awaited.
  std::optional<size_t> missing_;
  // The fewest that have been absent since forgotten voters were first awaited, and when that last fell.
  std::optional<size_t> absent_;
  calls::Stamp grown_ = 0;
  // The ranks that have resumed, and when the last of them first did.
  absl::btree_set<uint32_t> resumers_;
  calls::Stamp resumed_ = 0;
};

}  // namespace duelcast::stage
