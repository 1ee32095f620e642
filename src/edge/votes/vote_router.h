#pragma once

#include "common/votes/batch_window.h"
#include "common/votes/fair_room.h"
#include "edge/votes/shed_votes.h"
#include "edge/votes/vote_line.h"

namespace duelcast {

// An edge's way to the tally. It owns each vote until a lane has decided it, however long a backlog lasts.
class VoteRouter : public Part {
 public:
  using Answered = HeldVotes::Answered;
  using Asker = HeldVotes::Asker;
  using Stretch = HeldVotes::Stretch;

  // As HeldVotes::bytes_of counts them. Ways and battles share both rooms by the rule of fair_room.h.
  static constexpr size_t kMostBytes = 160U << 20U;
  // Batches get this much of it. The rest is kept for votes that are cast alone.
  static constexpr size_t kMostBulkBytes = 64U << 20U;

  // How a battle's votes fare at this edge.
  struct Progress {
    // When the oldest arrived that is not decided, or kNever. One that was dropped never is.
    Time oldest = kNever;
    // When some last went back to their senders, within the last minute or so. Those that a stalled line
    // refuses at once have lost no time, and do not count.
    Time returned = kLongAgo;
    // New ones would be handed back at once.
    bool stalled = false;
  };

  VoteRouter(Node& node, Leaders& leaders);

  // The caller has checked the hosts. `answered` is never called before this returns, and otherwise once,
  // unless a resend by the same asker takes its place. A vote gets Verdict::retry if this edge is full, or if
  // its line has stalled.
  void cast(const Ballot& ballot, std::span<const Vote> votes, Answered answered, Asker asker = Asker::other);
  void cast(std::span<const Stretch> stretches, std::span<const Vote> votes, Answered answered,
            Asker asker = Asker::other);

  // For votes that wait elsewhere in the edge. Says whether there was room for them.
  bool reserve(size_t votes, const Holder& holder = {});
  void release(size_t votes, const Holder& holder = {}) {
    reserved_.give_back(holder, HeldVotes::bytes_of(votes));
  }

  // Viewers' votes of this battle are held until they have a lasting answer, even if told to retry.
  void keep(const Ballot& ballot) {
    context_.kept[ballot.poll] = ballot.added > 0;
    shed_votes_.update(ballot);
  }
  void stop_keeping(const Poll& poll) {
    context_.kept.erase(poll);
    shed_votes_.forget(poll);
  }

  Progress progress(const Ballot& ballot) const;
  // As in Progress, and cheap enough for each vote.
  bool stalled(const Ballot& ballot) const;
  // Of any battle.
  size_t casts() const { return held_.casts(); }
  Time last_returned() const { return last_returned_; }

  bool drained() const override;
  void on_fleet_change() override { relays_ = node_.fleet().own_relays(node_.id()); }

 private:
  using Ticket = HeldVotes::Ticket;

  // The bytes that a cast finds in use, under each limit that it has.
  struct Used {
    size_t all;
    size_t bulk;
  };

  Used used_for(size_t votes) const;
  bool has_room(const Ballot& ballot, Used used) const;
  size_t queued(const Ballot& ballot) const;
  bool is_slow(const Ballot& ballot) const;
  void add(const Ballot& ballot, std::span<const Vote> votes, Ticket ticket, bool alone);
  void shed(const Poll& poll, size_t votes, Ticket ticket);
  VoteLine& line_for(const tally::Line& key);
  Duration longest_window() const;
  void resume(const tally::Pair& pair, VoteLine& from);
  Progress progress_in_lines(const Ballot& ballot) const;
  void cast_shed_votes();
  void check_lines();

  HeldVotes held_{node_};
  BatchSender sender_;
  VoteLine::Context context_;
  std::map<tally::Line, VoteLine> lines_;
  BatchWindow<VoteLine*> window_;
  absl::flat_hash_map<Poll, Time> returned_;
  Time last_returned_ = kLongAgo;
  // Of kept battles.
  ShedVotes shed_votes_;
  // Half of the batches' room at most, so that a stage that does not answer shuts out no known battle.
  FairRoom reserved_{kMostBulkBytes / 2};
  // By Holder::way, as of the last check. Counting each vote as it comes and goes would slow all down.
  absl::flat_hash_map<uint64_t, size_t> votes_by_way_;
  std::vector<NodeId> relays_ = node_.fleet().own_relays(node_.id());
  Timer check_timer_{node_, [this] { check_lines(); }};
  uint64_t& shed_;
};

}  // namespace duelcast
