#pragma once

#include <set>

#include "common/votes/batch_sender.h"
#include "common/votes/batch_window.h"

namespace duelcast {

// A relay's part in voting: it merges the batches of its edges and, as a hub, those of other relays. A
// stage member does the same for edges that have no other way.
class VoteMerger : public Part {
 public:
  static constexpr size_t kMaxWaitingVotes = 1'000'000;

  VoteMerger(Node& node, Leaders& leaders);

  bool drained() const override { return waiting_ == 0; }

 private:
  struct Share {
    NodeId sender;
    uint64_t request;
    size_t votes;
  };
  struct Batch {
    std::string bytes;
    size_t votes = 0;
    std::vector<Share> shares;
    tally::Start start = tally::Start::merged;
    bool slow = false;
  };

  void take(NodeId from, const tally::Votes& votes);
  bool is_slow(const tally::Pair& pair) const;
  void send(const tally::Pair& pair, Batch& batch);
  void settle(std::span<const Share> shares, std::span<const VoteAnswer> answers);

  size_t waiting_ = 0;
  // When each unanswered batch was sent.
  std::multiset<std::pair<tally::Pair, Time>> under_way_;
  BatchSender sender_;
  BatchWindow<Batch> window_;
};

}  // namespace duelcast
