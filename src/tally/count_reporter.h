// Counts leave before answers. A tally node reports its lanes' changed counts in rounds, one message to each
// stage node, and holds the answers that a round covers until those nodes have confirmed it. So a vote that
// is acknowledged is already known to the stage, whatever happens to its cell next.
#pragma once

#include <deque>
#include <map>

#include "log/replica.h"
#include "tally/messages.h"

namespace duelcast {

class Lane;

class CountReporter : public Part {
 public:
  // A watcher that takes longer to confirm is not waited for until it has caught up.
  static constexpr Duration kLongestHold = 150ms;
  static constexpr Duration kHeartbeat = 200ms;

  CountReporter(Node& node, const std::vector<std::unique_ptr<Lane>>& lanes);

  // A lane has changes to report.
  void wake();
  // Sends the answers once the stage has all the counts committed so far.
  void answer(NodeId to, tally::Answers answers);

  void on_peer_health(NodeId peer) override;
  void on_peer_reset(NodeId peer) override;
  bool drained() const override { return held_ == 0; }

 private:
  using Held = std::vector<std::pair<NodeId, tally::Answers>>;
  struct Watcher {
    // Sorted.
    std::vector<LogId> shards;
    Time last_sent{};
    uint64_t sent_round = 0;
    bool overdue = false;
  };
  struct Round {
    uint64_t number = 0;
    Time deadline;
    std::vector<NodeId> awaited;
    Held held;
  };

  void watch(NodeId from, tally::Watch watch);
  void recount(NodeId from, const tally::Recount& recount);
  void confirm(NodeId from, uint64_t round);
  std::map<NodeId, tally::Counts> take_changes();
  void send_round();
  void send_heartbeats();
  std::vector<LogId> leading() const;
  void stop_awaiting(NodeId watcher, uint64_t through_round);
  void release();

  const std::vector<std::unique_ptr<Lane>>& lanes_;
  std::map<NodeId, Watcher> watchers_;
  Held for_next_round_;
  // Bounded by kLongestHold.
  std::deque<Round> rounds_;
  size_t held_ = 0;
  uint64_t last_round_;
  Time next_round_{};
  Timer round_timer_;
  Timer release_timer_;
  Timer heartbeat_timer_;
  uint64_t& reports_;
  uint64_t& overdue_;
};

}  // namespace duelcast
