#pragma once

#include <atomic>
#include <list>
#include <thread>

#include "common/votes/call_post.h"
#include "edge/close/reporter.h"
#include "fleet/fleet_file.h"
#include "runtime/log/leaders.h"
#include "runtime/net/real_world.h"

namespace duelcast::bench {

// Takes an edge's place in a fleet, on a thread of its own. It has no sockets, and reports made-up voters in
// several lives, each as an edge of its own would.
class StandIn {
 public:
  // Of each life's voters, so many never answer the last ping.
  static constexpr size_t kSilent = 5;

  StandIn(const FleetFile& file, const NodeEntry& self);
  StandIn(const StandIn&) = delete;
  StandIn& operator=(const StandIn&) = delete;
  ~StandIn();

  // Any thread may call these. Each life's voters come evenly over a second.
  void join(const BattleId& battle, size_t lives, size_t voters_each);
  // So many of each life's voters are handed on to the next life, and show their passes there.
  void hand_on(size_t movers_each);
  // Those whom the log has, and the longest that one has waited for that.
  size_t enrolled() const { return enrolled_; }
  Duration longest_wait() const { return longest_wait_; }

 private:
  class Life;

  void answer(const CallPost::Address& from, const calls::Call& call);

  RealWorld world_;
  Leaders leaders_{world_.node()};
  Battles battles_{world_.node(), leaders_};
  CallPost post_;
  std::list<Life> lives_;
  std::atomic<size_t> enrolled_ = 0;
  std::atomic<Duration> longest_wait_{};
  std::jthread thread_;
};

}  // namespace duelcast::bench
