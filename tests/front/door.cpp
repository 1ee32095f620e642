#include "front/door.h"

#include <fmt/format.h>

#include "mixer/mixer.h"
#include "stage/stage.h"
#include "tally/tally.h"

namespace duelcast::test {

Door::Door(const HttpOptions& http, Format format) {
  sim.format = format;
  boot_cell<Stage>(sim, 1, disks, results);
  boot_cell<Tally>(sim, 101, disks);
  stages_keys.emplace(sim.node(sim.fleet().find_cell(1)->members.front()), Keys{{kKey}, {kTokenKey}});
  for (const NodeId id : sim.fleet().with_role(Role::mixer)) sim.start<Mixer>(id);
  Edge& edge = sim.start<Edge>(node_id("edge0"));
  the_edge = &edge;
  edges_stage = &edge.stage();
  door.emplace(loop.io, sim.node(node_id("edge0")), edge,
               FrontDoorOptions{.http = http, .keys = {{kKey}, {kTokenKey}}});
  sim.run_for(2s);
  loop.tick = [this] { sim.run_for(1ms); };
  client.emplace(loop, door->endpoint());
}

Response Door::call(std::string_view method, const std::string& target, std::string_view bearer,
                    std::string_view body) {
  std::string& tag = tags[target.substr(0, target.find('/', std::strlen("/v1/battles/")))];
  const bool is_vote = bearer != kKey && target.starts_with("/v1/battles/") && target.ends_with("/votes");
  Response response = call_if(tag, method, is_vote ? target + kVisit : target, body, bearer);
  if (response.count("ETag") > 0) tag = response["ETag"];
  return response;
}

Response Door::call_if(std::string_view tag, std::string_view method, const std::string& target,
                       std::string_view body, std::string_view bearer) {
  std::string request = request_text(method, target, bearer, body);
  if (!tag.empty()) request.insert(request.find('\n') + 1, fmt::format("If-Match: {}\r\n", tag));
  Response response = client->call(request);
  EXPECT_EQ(response["Access-Control-Allow-Origin"], "*");
  const std::string operation = api.check(method, target, body, response);
  if (response.result_int() == 200) worked.insert(operation);
  return response;
}

boost::json::value Door::ok(std::string_view method, const std::string& target, std::string_view bearer,
                            std::string_view body) {
  const Response response = call(method, target, bearer, body);
  if (response.result_int() != 200) throw std::runtime_error(target + " gave " + response.body());
  return boost::json::parse(response.body());
}

std::string Door::refusal(std::string_view method, const std::string& target, std::string_view bearer,
                          std::string_view body) {
  const Response response = call(method, target, bearer, body);
  if (response.result_int() < 400) return "accepted";
  const boost::json::value error = boost::json::parse(response.body());
  return fmt::format("{} {}: {}", response.result_int(), error.at("error").as_string().c_str(),
                     error.at("message").as_string().c_str());
}

std::string Door::create(const std::string& more) {
  std::string battle =
      fmt::format("/v1/battles/{}", ok("POST", "/v1/battle-ids").at("id").as_string().c_str());
  ok("PUT", battle, kKey,
     R"({"hosts": [{"id": "ana", "room": "ana"}, {"id": "bo", "room": "bo"}])" +
         (more.empty() ? "" : ", " + more) + "}");
  return battle;
}

std::string Door::token(const Grant& grant, const TokenKey& key) const {
  const TokenRole role = grant.host.empty() ? TokenRole::viewer : TokenRole::host;
  return sign_token(key, {role, grant, static_cast<int64_t>(sim.wall_ms() / 1000 + 600)});
}

Peer Door::open_socket(const std::string& path, const std::string& credential) {
  Peer peer(loop, door->endpoint());
  const Response response = peer.call(handshake_text(path + "?token=" + credential));
  if (response.result_int() != 101) throw std::runtime_error(path + " gave " + response.body());
  return peer;
}

}  // namespace duelcast::test
