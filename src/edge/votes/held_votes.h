// The votes that an edge has read and not yet answered, and who waits for each. A resend joins the vote that
// is held, so it makes no work further on.
#pragma once

#include <absl/container/flat_hash_map.h>
#include <absl/container/inlined_vector.h>

#include <deque>

#include "contracts/model/battle.h"
#include "contracts/model/vote.h"
#include "runtime/node/node.h"

namespace duelcast {

class HeldVotes {
 public:
  // Gets one answer for each vote, in order.
  using Answered = std::function<void(std::span<const VoteAnswer>)>;
  // Names the answer that a viewer waits for. Its resends under that name share one answer.
  enum class Asker : uint64_t { other = 0 };

  // So many votes in a row are for one battle.
  struct Stretch {
    const Ballot* ballot;
    size_t votes;
  };
  // One vote of a cast.
  struct Ticket {
    uint32_t cast = 0;
    uint32_t place = 0;

    bool operator==(const Ticket&) const = default;
  };

  // With room for the queue, the batch and the index.
  static constexpr size_t kVoteBytes = 128;
  static constexpr size_t bytes_of(size_t votes) { return 256 + kVoteBytes * votes; }

  explicit HeldVotes(Node& node) : node_(node) {}

  // Gives the first vote's ticket. Each vote must then join another or be settled.
  Ticket open(std::span<const Stretch> stretches, std::span<const Vote> votes, Asker asker,
              Answered answered);
  // Whether the vote will get the answer of one that is held. Only those that have waited a while are found.
  bool join(Ticket ticket, const Poll& poll) { return !index_.empty() && join_indexed(ticket, poll); }
  void settle(std::span<const Ticket> tickets, std::span<const VoteAnswer> answers);
  void refuse(Ticket ticket) { settle({&ticket, 1}, std::array{VoteAnswer{Verdict::retry}}); }
  // Tells all who wait for the vote to retry, and says whether it is still held. A viewer's is, since its
  // link may fail before it can.
  bool hand_back(Ticket ticket);
  // Hands a new vote back, and says whether it is held from now on.
  bool keep_unasked(Ticket ticket, const Poll& poll);
  // Calls back for the casts that are settled. Otherwise that happens at the end of the turn.
  void answer();

  // Under its name in the tally. Those of one cast lie side by side.
  const Vote& vote(Ticket ticket) const { return casts_[ticket.cast].votes[ticket.place]; }
  Time arrived(Ticket ticket) const { return casts_[ticket.cast].arrived; }
  size_t casts() const { return casts_.size() - free_.size(); }
  size_t votes() const { return votes_; }
  size_t bytes() const { return bytes_; }
  // The part that is not in votes that were cast alone.
  size_t bulk_bytes() const { return bulk_bytes_; }

 private:
  struct Run {
    Poll poll;
    // The place after its last vote.
    size_t end = 0;
  };
  struct Cast {
    // Empty once it has been told to retry.
    Answered answered;
    Asker asker = Asker::other;
    Time arrived;
    size_t unsettled = 0;
    bool indexed = false;
    absl::InlinedVector<Vote, 1> votes;
    absl::InlinedVector<VoteAnswer, 1> answers;
    absl::InlinedVector<Run, 1> runs;
  };
  // Beside the ID it has all for which one copy of a vote may be refused, and another not.
  using Key = std::tuple<Poll, VoteId, HostNumber, Objection, uint32_t>;
  struct Indexed {
    Ticket ticket;
    std::vector<Ticket> joined;
  };

  Key key_of(Ticket ticket) const;
  Key key_of(Ticket ticket, const Poll& poll) const;
  bool join_indexed(Ticket ticket, const Poll& poll);
  // Null unless the index has this very vote.
  Indexed* find(Ticket ticket);
  void settle_joined(Ticket ticket, VoteAnswer answer);
  void put(Ticket ticket, VoteAnswer answer);
  void index_old_casts();

  Node& node_;
  // Their places are reused.
  std::deque<Cast> casts_;
  std::vector<uint32_t> free_;
  std::vector<uint32_t> settled_;
  std::vector<Answered> handed_back_;
  // Votes that are answered promptly never enter it, and so cost no lookup.
  absl::flat_hash_map<Key, Indexed> index_;
  size_t votes_ = 0;
  size_t bytes_ = 0;
  size_t bulk_bytes_ = 0;
  Timer answer_timer_{node_, [this] { answer(); }};
  Timer index_timer_{node_, [this] { index_old_casts(); }};
};

}  // namespace duelcast
