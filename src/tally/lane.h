// One lane on one node. The leader gathers what arrives in a turn of the loop into one log entry, and answers
// when that entry is applied.
#pragma once

#include <deque>

#include "log/replica.h"
#include "tally/lane_state.h"
#include "tally/messages.h"

namespace duelcast {

class CountReporter;
class Tally;

class Lane : public Machine {
 public:
  // About 250,000 votes. Beyond it a batch is answered `retry` at once.
  static constexpr size_t kMaxBacklogBytes = 4U << 20U;

  Lane(Node& node, Tally& tally, CountReporter& reporter, LogNumber number);

  void take(NodeId from, const tally::Votes& votes);
  void take(NodeId from, const tally::Orders& orders);

  LogId id() const;
  bool leads() const { return leads_; }
  bool caught_up() const;
  // It leads, and no proposal is stuck.
  bool committing() const;
  size_t backlog() const;
  LaneState& state() { return state_; }
  const LaneState& state() const { return state_; }

  void apply(LogIndex index, const Bytes& entry) override;
  std::vector<Bytes> snapshot() override { return state_.snapshot(); }
  void restore(std::vector<Bytes> pieces) override { state_.restore(pieces); }
  void on_lead() override;
  void on_follow() override;

 private:
  struct Sender {
    NodeId node;
    uint64_t request;
    size_t votes;
  };
  struct Proposal {
    LogIndex index = 0;
    Time made{};
    std::vector<Sender> senders;
  };

  void report_lost(NodeId to, const tally::Orders& orders);
  void propose();
  void answer(const std::vector<Sender>& senders);

  Node& node_;
  Tally& tally_;
  CountReporter& reporter_;
  LogNumber number_;
  LaneState state_;
  bool leads_ = false;

  // The next entry.
  std::vector<Bytes> batches_;
  size_t batch_bytes_ = 0;
  std::vector<Sender> senders_;
  LaneOrders orders_;
  Timer propose_timer_;

  std::deque<Proposal> proposals_;
  std::vector<VoteAnswer> answers_;
  uint64_t& answered_;
  uint64_t& shed_;
};

}  // namespace duelcast
