#include "system/fleet.h"

#include <fmt/format.h>

namespace duelcast::test {

void RealFleet::start() {
  cluster.emplace(options);
  gateway.set_edges(cluster->file().edge_urls());
}

boost::json::value RealFleet::call(const std::string& method, const std::string& target,
                                   const std::string& body) {
  for (const Time end = client::steady_now() + 60s;;) {
    try {
      return gateway.call({method, target, cluster->file().secrets.keys.platform[0], body});
    } catch (const Refusal& refusal) {
      if (!is_transient(refusal.code()) || client::steady_now() > end) throw;
    }
  }
}

bool RealFleet::await(const std::function<bool()>& condition) {
  return eventually([&] {
    gateway.run_until([] { return false; }, 100ms);
    return condition();
  });
}

BattleId RealFleet::create_battle() {
  const BattleId battle = parse_battle_id(call("POST", "/v1/battle-ids").at("id").as_string().c_str());
  call("PUT", tools::battle_path(battle),
       R"({"hosts": [{"id": "ana", "room": "r1"}, {"id": "bo", "room": "r2"}], "result_s": 1,
           "media": {"fps": 8, "rungs_kbit": [10, 15, 20, 2500]}})");
  return battle;
}

client::HttpRequest RealFleet::gift(const BattleId& battle, int points) const {
  return {"POST", tools::battle_path(battle) + "/votes", cluster->file().secrets.keys.platform[0],
          fmt::format(R"({{"id": "{0:032x}", "host": "ana", "points": {0}}})", points)};
}

void RealFleet::send_gift(const BattleId& battle, int points) {
  const client::HttpRequest request = gift(battle, points);
  EXPECT_EQ(call(request.method, request.target, request.body).at("host"), "ana");
}

int64_t RealFleet::final_points(const BattleId& battle) {
  const std::string path = tools::battle_path(battle);
  call("POST", path + "/end");
  EXPECT_TRUE(await([&] { return call("GET", path).at("outcome") == "exact"; }));
  return call("GET", path).at_pointer("/hosts/0/points").as_int64();
}

double RealFleet::metric(const std::string& node, const std::string& name) {
  try {
    const std::string text = cluster->admin_get(node, "/metrics");
    const std::string start = "\nduelcast_" + name + " ";
    const size_t at = text.find(start);
    return at == std::string::npos ? 0 : std::stod(text.substr(at + start.size()));
  } catch (const std::runtime_error&) {
    return -1;
  }
}

std::vector<std::string> RealFleet::names(Role role) const {
  std::vector<std::string> found;
  for (const NodeEntry& node : cluster->file().nodes) {
    if (node.member.role == role) found.push_back(node.member.name);
  }
  return found;
}

}  // namespace duelcast::test
