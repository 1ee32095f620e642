// Makes calls on an open-loop schedule, and reports their waits and what they cost the nodes.
#pragma once

#include <deque>

#include "common/cluster.h"
#include "common/report.h"
#include "demo/feeder.h"

namespace duelcast::bench {

struct Trial {
  // Adds the figures under "NAME_KEY_xSIZE", and prints them.
  void add(const std::string& name, const Report& figures) const;

  Report& report;
  // 1 is the usual size.
  size_t size = 1;
};

// Throws std::runtime_error with `what` unless it holds.
void require(bool holds, const std::string& what);
// A rank below `count`, whose odds fall with the rank.
size_t skewed(size_t count);
std::vector<std::string> viewer_tokens(const Cluster& cluster, std::span<const BattleId> battles);
// Starts the hosts "a" and "b" of each battle, and returns once all have saved a chunk.
std::deque<tools::Feeder> start_feeds(Cluster& cluster, std::span<const BattleId> battles);

// It must last as long as the cluster's gateway runs.
class Caller {
 public:
  using Done = std::function<void()>;
  using Answered = std::function<void(const std::string& body)>;

  Caller(Cluster& cluster, const Trial& trial);

  // Sends it to the next edge, with the platform's key unless it has a token. A failure ends the benchmark.
  void send(client::HttpRequest request, Answered answered);
  // Starts actions evenly for some seconds, whatever the answers do. A wait counts from the action's time.
  void measure(const std::string& name, size_t per_s, const std::function<void(size_t number, Done)>& act);
  static size_t count_at(size_t per_s) { return per_s * (kSpan / 1s); }

 private:
  static constexpr Duration kSpan = 3s;

  Cluster& cluster_;
  const Trial& trial_;
  client::HttpClient http_;
  client::Edges edges_;
  size_t sent_ = 0;
};

}  // namespace duelcast::bench
