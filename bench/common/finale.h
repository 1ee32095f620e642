// A burst of votes on a fresh Duelcast cluster, through /v1/votes, and then the close.
#pragma once

#include "common/burst.h"
#include "common/cluster.h"
#include "common/report.h"

namespace duelcast::bench {

inline constexpr auto kTwoHosts =
    R"({"hosts": [{"id": "a", "name": "A", "room": "a"}, {"id": "b", "name": "B", "room": "b"}]})";

class Finale {
 public:
  // Starts four edges, a relay, a mixer and one stage cell and the tally cells, and creates the battles.
  explicit Finale(const BurstPlan& plan, size_t tally_cells = 1, size_t cell_size = 3);

  Cluster& cluster() { return cluster_; }
  const std::vector<BattleId>& battles() const { return battles_; }

  // Also closes all the battles at once, and throws unless each final is exactly what was acknowledged.
  // `meanwhile` is as in run_burst.
  BurstResult run(const std::function<void()>& meanwhile = {});
  // Of all nodes, from the start of the burst until the last final was read.
  double cpu_ns_per_vote() const { return cpu_ns_per_vote_; }

 private:
  void check_finals(const BurstResult& result);

  BurstPlan plan_;
  Cluster cluster_;
  std::vector<BattleId> battles_;
  double cpu_ns_per_vote_ = 0;
};

// Runs the parts that `names` has, or all if it is empty. Each adds its figures to the report.
using Parts = std::vector<std::pair<std::string, std::function<void(Report&)>>>;
Report run_parts(const Parts& parts, std::span<char* const> names);

}  // namespace duelcast::bench
