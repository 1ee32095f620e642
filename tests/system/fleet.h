// A small cluster of real processes, with the platform's calls.
#pragma once

#include <gmock/gmock.h>

#include "demo/gateway.h"
#include "fleet/local_cluster.h"
#include "support/system.h"

namespace duelcast::test {

class RealFleet : public testing::Test {
 protected:
  void start();
  // Repeats the call until it has a lasting answer. Throws Refusal.
  boost::json::value call(const std::string& method, const std::string& target, const std::string& body = "");
  // Runs the clients' loop meanwhile.
  [[nodiscard]] bool await(const std::function<bool()>& condition);

  // Of the hosts "ana" and "bo".
  BattleId create_battle();
  // For ana, under an ID that the points decide.
  client::HttpRequest gift(const BattleId& battle, int points) const;
  void send_gift(const BattleId& battle, int points);
  // Ends the battle, and gives ana's points.
  int64_t final_points(const BattleId& battle);

  // -1 if the node does not answer.
  double metric(const std::string& node, const std::string& name);
  std::vector<std::string> names(Role role) const;

  TempFolder folder;
  LocalCluster::Options options{folder.path(), DUELCAST_BINARY, {.edges = 1, .relays = 1, .mixers = 1}};
  tools::Gateway gateway;
  std::optional<LocalCluster> cluster;
};

}  // namespace duelcast::test
