#pragma once

#include "sim/cluster.h"

namespace duelcast::test {

// Even work for every flow: many small battles with large feeds, and one whose viewers vote on every edge.
// It must outlive every later run of the world.
class SteadyLoad {
 public:
  static constexpr Shape kShape{
      .edges = 16, .relays = 4, .mixers = 5, .stage_cells = 1, .tally_cells = 1, .cell_size = 5, .logs = 5};

  // The longest waits that have ended since a call of `watch`, or that still go on.
  struct Waits {
    Duration picture{};
    Duration vote{};
  };

  // Returns once everybody watches.
  explicit SteadyLoad(Cluster& cluster);

  void watch() { waits_ = {}; }
  Waits waits() const;
  void stop() { stopped_ = true; }

  const BattleId& top_battle() const { return top_; }

 private:
  struct Watcher {
    SimViewer* viewer;
    Time last_picture;
    std::map<VoteId, Time> open_votes;
  };

  void seat(const BattleId& battle, client::EdgeNumber edge, Size size);
  void at_rate(int per_s, std::function<void()> action);

  Cluster& cluster_;
  BattleId top_;
  // The top battle's come first.
  std::deque<Watcher> watchers_;
  Waits waits_;
  bool stopped_ = false;
};

}  // namespace duelcast::test
