#pragma once

#include <absl/container/inlined_vector.h>

#include <deque>

#include "common/votes/batch_sender.h"
#include "common/votes/batch_window.h"
#include "contracts/messages/vote_batch.h"

namespace duelcast {

// An edge's way to the tally. It batches votes by lane and shard, and sends them again when a leader changes.
class VoteRouter : public Part {
 public:
  // Gets one answer for each vote, in order.
  using Answered = std::function<void(std::span<const VoteAnswer>)>;

  static constexpr size_t kMaxWaitingVotes = 500'000;
  // The rest is kept for votes that are cast alone, which also travel in batches of their own.
  static constexpr size_t kMaxWaitingBulkVotes = 250'000;
  // Beyond that, a shard with fewer than this waiting still has half of the rest, so a slow one shuts out no
  // other.
  static constexpr size_t kShardReserve = 20'000;

  // So many votes in a row are for one battle.
  struct Stretch {
    const Ballot* ballot;
    size_t votes;
  };

  VoteRouter(Node& node, Leaders& leaders);

  // The caller has checked the hosts. `answered` is called once, never before this returns. A vote that no
  // lane has answered in about a second, or that finds the queue full, gets Verdict::retry.
  void cast(const Ballot& ballot, std::span<const Vote> votes, Answered answered);
  void cast(std::span<const Stretch> runs, std::span<const Vote> votes, Answered answered);

  bool drained() const override { return waiting_ == 0; }
  void on_fleet_change() override { relays_ = node_.fleet().own_relays(node_.id()); }

 private:
  struct Call {
    Answered answered;
    absl::InlinedVector<VoteAnswer, 24> answers;
    size_t unanswered = 0;
  };
  // Where a vote's answer goes.
  struct Ticket {
    uint32_t call;
    uint32_t place;
  };
  struct BulkBatch {
    BatchWriter writer;
    std::vector<Ticket> tickets;
  };
  struct LoneBatch {
    BatchWriter writer;
    std::vector<Answered> answered;
  };

  bool has_room(std::span<const Stretch> runs) const;
  uint32_t open_call(size_t votes, Answered answered);
  void finish_call(uint32_t number);
  void refuse(size_t votes, Answered answered);
  void add_run(const Ballot& ballot, std::span<const Vote> votes, Ticket first);
  void cast_alone(const Poll& poll, const LogId& lane, const Vote& vote, Answered answered);
  Duration longest_window() const;
  tally::Start start_for(size_t votes) const;
  void send(const tally::Pair& pair, BulkBatch& batch);
  void send(const LogId& lane, LoneBatch& batch);
  void settle(std::span<const Ticket> tickets, std::span<const VoteAnswer> answers);

  // Of several votes each. Their places are reused.
  std::deque<Call> calls_;
  std::vector<uint32_t> free_calls_;
  // Answered at the end of this turn of the loop.
  std::vector<uint32_t> refused_;
  size_t waiting_ = 0;
  // By shard: the bulk votes that have left and are not answered.
  std::map<LogId, size_t> under_way_;
  std::vector<NodeId> relays_ = node_.fleet().own_relays(node_.id());
  BatchSender sender_;
  BatchWindow<BulkBatch> bulk_window_;
  BatchWindow<LoneBatch> lone_window_;
  Timer refuse_timer_;
  uint64_t& shed_;
};

}  // namespace duelcast
