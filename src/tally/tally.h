#pragma once

#include "common/votes/batch_merger.h"
#include "runtime/log/replica.h"
#include "tally/gift_server.h"
#include "tally/headroom.h"

namespace duelcast {

class CountReporter;

// The tally role: one replica of each lane of the node's cell.
class Tally : public Part {
 public:
  Tally(Node& node, Disk& disk);
  ~Tally() override;

  Replica& replica() { return *replica_; }
  BatchMerger& forwarder() { return forwarder_; }
  Headroom& headroom() { return headroom_; }
  // A lane has taken so many more votes, or orders. All lanes propose together, to share writes and messages.
  void gathered(size_t votes);
  void committed(Duration after) { commit_time_ = after; }
  // A lane has applied so many more votes.
  void applied(size_t votes);

  void on_drain() override;
  bool drained() const override;
  // 1 if this node holds any of the battle's lanes, and 1 more for each that it leads.
  uint64_t load_of(const BattleId& battle) const override;

 private:
  template <class Message>
  void route_to_lanes();
  void propose();
  void tell_room();
  size_t sum(size_t (*measure)(const Lane&)) const;

  Leaders leaders_{node_};
  BatchMerger forwarder_{node_, leaders_};
  // As in VoteMerger.
  Time in_vain_from_ = kNever;
  std::vector<std::unique_ptr<Lane>> lanes_;
  Headroom headroom_{node_, lanes_};
  std::unique_ptr<CountReporter> reporter_;
  GiftServer gifts_{node_, lanes_};
  std::unique_ptr<Replica> replica_;
  size_t applied_since_touch_ = 0;
  bool touching_ = false;
  size_t gathered_ = 0;
  // Of the last proposal that was committed.
  Duration commit_time_{};
  Time proposed_at_;
  Timer propose_timer_{node_, [this] { propose(); }};
  Timer room_timer_{node_, [this] { tell_room(); }};
};

}  // namespace duelcast
