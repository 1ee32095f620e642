// A small cluster of real processes, driven with curl as a platform would.
#pragma once

#include <gmock/gmock.h>

#include <boost/json.hpp>

#include "fleet/local_cluster.h"
#include "server/command.h"

namespace duelcast::test {

class ClusterTest : public testing::Test {
 protected:
  void start() { cluster.emplace(options); }

  // The body of the first edge's answer, with the status under "status".
  boost::json::object call(const std::string& method, const std::string& target,
                           const std::string& body = "") {
    const Ran ran = shell(fmt::format(
        "curl -s --noproxy '*' -X {} -H 'Authorization: Bearer {}' -d '{}' -w ' %{{http_code}}' {}{}", method,
        key.value_or(cluster->file().secrets.keys.platform[0]), body, cluster->file().edge_urls()[0],
        target));
    const size_t gap = ran.output.rfind(' ');
    boost::json::object answer =
        gap == 0 ? boost::json::object() : boost::json::parse(ran.output.substr(0, gap)).as_object();
    answer["status"] = std::stoi(ran.output.substr(gap));
    return answer;
  }

  // Repeats a call while its refusal is a transient one.
  boost::json::object insist(const std::string& method, const std::string& target,
                             const std::string& body = "") {
    boost::json::object answer;
    EXPECT_TRUE(eventually([&] { return (answer = call(method, target, body))["status"].as_int64() < 500; }));
    EXPECT_EQ(answer["status"], 200) << answer;
    return answer;
  }

  // Gives the battle's path.
  std::string create_battle() {
    std::string path = "/v1/battles/" + std::string(insist("POST", "/v1/battle-ids").at("id").as_string());
    insist(
        "PUT", path,
        R"({"hosts": [{"id": "ana", "name": "Ana", "room": "r1"}, {"id": "bo", "name": "Bo", "room": "r2"}]})");
    return path;
  }

  void send_gift(const std::string& battle, int points) {
    insist("POST", battle + "/votes",
           fmt::format(R"({{"id": "{0:032x}", "host": "ana", "points": {0}}})", points));
  }

  // Closes the battle and gives Ana's final points.
  int64_t final_points(const std::string& battle) {
    insist("POST", battle + "/close");
    EXPECT_TRUE(eventually([&] { return call("GET", battle)["outcome"] == "exact"; }));
    return insist("GET", battle).at("hosts").at(0).at("points").as_int64();
  }

  Ran command(const std::string& arguments) { return duelcast_in(folder, arguments); }

  TempFolder folder;
  LocalCluster::Options options{
      folder / "duelcast-data", DUELCAST_BINARY, {.edges = 1, .relays = 1, .mixers = 1}};
  std::optional<LocalCluster> cluster;
  // In place of the fleet's platform key.
  std::optional<std::string> key;
};

}  // namespace duelcast::test
