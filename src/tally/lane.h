// One lane on one node. The leader gathers what arrives into one log entry, and has its answers when that
// entry is applied.
#pragma once

#include <deque>

#include "contracts/messages/tally.h"
#include "runtime/log/replica.h"
#include "tally/briefing.h"
#include "tally/held_answers.h"
#include "tally/lane_state.h"
#include "tally/leases.h"
#include "tally/pending_votes.h"
#include "tally/split_batch.h"

namespace duelcast {

class CountReporter;
class Tally;

class Lane : public Machine {
 public:
  // The edges' windows keep it far lower. Beyond it a batch is answered `retry` at once.
  static constexpr size_t kMaxBacklogBytes = 16U << 20U;

  Lane(Node& node, Tally& tally, CountReporter& reporter, LogNumber number);

  void take(NodeId from, const tally::Votes& votes) { admit(from, votes, std::nullopt); }
  void take(NodeId from, const tally::Orders& orders);
  void take(const tally::Confirm::Item& item);
  // The shard has answered a question that was asked then.
  void renew_lease(const LogId& shard, Time asked, uint64_t roster_reports);
  // For a follower. A stage may have no link to the leader.
  void pass_on(NodeId from, const Bytes& message);
  // Shows a battle that is open here to its shard, which answers with the orders that the lane lacks.
  void ask_for_orders(NodeId stage, const Poll& poll);
  // Proposes what it has gathered, if anything.
  void propose();

  LogId id() const;
  bool leads() const { return leads_; }
  NodeId leader() const;
  bool caught_up() const;
  // It is current, under another member.
  bool follows() const;
  bool current() const { return leads_ || follows(); }
  LogIndex applied() const;
  // It leads, and no proposal is stuck.
  bool committing() const;
  size_t backlog() const;
  LaneState& state() { return state_; }
  const LaneState& state() const { return state_; }
  tally::Obeyed obeyed(const LogId& shard) const;
  HeldAnswers& held() { return held_; }
  const HeldAnswers& held() const { return held_; }

  void apply(LogIndex index, const Bytes& entry) override;
  std::vector<Bytes> snapshot() override { return state_.snapshot(node_.format()); }
  void restore(std::vector<Bytes> pieces) override;
  void on_reopened(bool from_backup) override;
  bool keep_restoring() override { return state_.keep_restoring(); }
  size_t state_bytes() const override { return state_.ids() * IdSet::kRecordBytes; }
  void on_lead() override;
  void on_follow() override;

 private:
  struct Sender {
    HeldAnswers::Reply reply;
    LogId shard;
    Bytes batch;
    // Those of its votes that go into the entry.
    Bytes logged;
    size_t logged_votes = 0;
    uint32_t round = 0;
    // Empty, or one for each vote. Those that are logged have Verdict::retry, and those that an earlier
    // sender has in the log have LaneState::kSpilled.
    std::vector<VoteAnswer> known{};
    // Its logged votes are among the pending ones.
    bool pending = false;
  };
  struct Proposal {
    LogIndex index = 0;
    Time made{};
    std::vector<Sender> senders;
    uint64_t number = 0;
  };

  // Votes that the briefing has released have `waited` there.
  void admit(NodeId from, const tally::Votes& votes, std::optional<Duration> waited);
  void gather(const LogId& shard, Bytes batch, size_t votes, uint32_t round, bool look_up,
              HeldAnswers::Reply reply);
  void leave_out_pending(Sender& sender);
  void forward(const LogId& shard, std::map<LaneState::Place, LaneState::Part> parts, size_t votes,
               const tally::Votes& message, HeldAnswers::Reply reply);
  void answer(Proposal& proposal);
  bool in_touch_with(const LogId& shard, Time when) const;
  void release(const LogId& shard);
  void ask_for_briefing(const Bytes& batch);

  Node& node_;
  Tally& tally_;
  CountReporter& reporter_;
  LogNumber number_;
  LaneState state_;
  HeldAnswers held_;
  Briefing briefing_{node_, [this](const Bytes& batch) { ask_for_briefing(batch); }};
  Leases leases_;
  // Of the last entry with votes, unless a snapshot covers that.
  Boot last_votes_;
  bool founded_ = false;
  // It has been elected by all from copies of its folders, and no entry has said so yet.
  bool from_backup_ = false;
  bool leads_ = false;
  uint32_t reign_ = 0;

  // The next entry.
  size_t batch_bytes_ = 0;
  std::vector<Sender> senders_;
  LaneOrders orders_;
  std::map<LogId, uint64_t> roster_reports_;
  Time next_roster_entry_ = kLongAgo;
  uint64_t next_proposal_ = 0;

  std::deque<Proposal> proposals_;
  // Only while commits are slow.
  PendingVotes pending_;
  std::vector<VoteAnswer> answers_;
  uint64_t& answered_;
  uint64_t& shed_;
  Timer roster_timer_;
};

}  // namespace duelcast
