// The ways to a WebRTC connection: the hosts' call (docs/call.md) and WHIP (docs/hosts.md).
#include <absl/strings/match.h>

#include "edge/api/call.h"
#include "edge/hosts/call_dialler.h"

namespace duelcast::api {
namespace {

namespace json = boost::json;

uint64_t number_in_query(const HttpRequest& request, std::string_view key) {
  // JavaScript has no larger whole number.
  constexpr uint64_t kLargest = 1ULL << 53U;
  return parse_whole(key, request.query(key).value_or("0"), 0, kLargest);
}

json::object call_state_to_json(const call::Answer& answer) {
  const call::State& state = answer.state;
  json::array hosts;
  for (const call::Guest& guest : state.guests) {
    hosts.push_back(json::object{{"id", guest.id},
                                 {"name", guest.name},
                                 {"slot", guest.slot},
                                 {"in_call", guest.in_call},
                                 {"muted", guest.muted},
                                 {"blanked", guest.blanked}});
  }
  return {{"revision", answer.revision},
          {"battle", to_string(state.battle)},
          {"since", state.since},
          {"displaced", state.displaced},
          {"should_move", state.should_move},
          {"hosts", std::move(hosts)},
          {"winners", json::array(state.winners.begin(), state.winners.end())}};
}

const std::string& offer_in(const HttpRequest& request) {
  if (!absl::StartsWithIgnoreCase(std::string(request.header("Content-Type")), "application/sdp"))
    throw Refusal(Code::malformed, "the body must be an offer, with the Content-Type application/sdp");
  return request.message.body();
}

// `folder` has the connection.
call::Dialler::Answered respond_with_sdp(const Respond& respond, const std::string& folder) {
  return [respond, folder](NodeId from, const call::Answer& answer) {
    if (answer.error.code != Code::ok) return respond(HttpResponse::error(answer.error));
    respond(HttpResponse{.status = 201, .content_type = "application/sdp", .body = Bytes(answer.sdp)}
                .with_header("Location", folder + call::to_text({from, answer.secret}))
                .with_header("Access-Control-Expose-Headers", "Location"));
  };
}

call::Dialler& dialler_of(Node& node) { return *node.part<call::Dialler>(); }

void dial_call(const Call& call) {
  const HttpRequest& request = call.request;
  const std::optional<std::string> last = request.query("instead_of");
  const NodeId avoided = last ? call::parse_id(*last).node : NodeId::none;
  const call::Dial dial{
      .battle = call.battle_id(),
      .token = call.from_platform() ? "" : call.credential(),
      .offer = offer_in(request),
      .rank = {number_in_query(request, "since"), number_in_query(request, "dial")},
      .feed = call.from_platform() ? call::key_mark(call.credential()) : number_in_query(request, "feed")};
  call.with_battle([&node = call.node, dial, avoided, respond = call.respond](const BattlePtr& /*battle*/) {
    dialler_of(node).dial(dial, avoided, respond_with_sdp(respond, "../../connections/"));
  });
}

void ask_connection(const Call& call, call::Ask ask) {
  const call::Id id = call::parse_id(call.arguments.at(0));
  ask.secret = id.secret;
  dialler_of(call.node).ask(id.node, ask, [respond = call.respond](NodeId, const call::Answer& answer) {
    respond(answer.error.code == Code::ok ? HttpResponse::json(call_state_to_json(answer))
                                          : HttpResponse::error(answer.error));
  });
}

void read_connection(const Call& call) {
  ask_connection(call, {.after = number_in_query(call.request, "after")});
}

void hang_up(const Call& call) { ask_connection(call, {.hangs_up = true}); }

void publish(const Call& call) {
  const Grant& grant = call.claims->grant;
  const call::Publish publish{.token = call.credential(), .offer = offer_in(call.request)};
  // OBS takes a relative address for a path from the root.
  dialler_of(call.node).publish(publish, hash64(grant.host, hash64(grant.room)),
                                respond_with_sdp(call.respond, call.node.self().url + "/v1/whip/"));
}

void unpublish(const Call& call) {
  const call::Id id = call::parse_id(call.arguments.at(0));
  dialler_of(call.node).ask(
      id.node, call::Unpublish{.secret = id.secret},
      [respond = call.respond](NodeId, const call::Answer& answer) {
        respond(answer.error.code == Code::ok ? HttpResponse{} : HttpResponse::error(answer.error));
      });
}

// RFC 9725 asks for it, so that a check of the address gets no error.
void show_nothing(const Call& call) { call.respond({.status = 204}); }

}  // namespace

std::span<const Route> hosts_call_routes() {
  using boost::beast::http::verb;
  static constexpr auto kRoutes = std::to_array<Route>({
      {verb::post,
       "/v1/battles/{battle}/call",
       kPlatform | kHost,
       dial_call,
       {"since", "dial", "feed", "instead_of"}},
      {verb::get, "/v1/connections/{connection}", kPublic, read_connection},
      {verb::delete_, "/v1/connections/{connection}", kPublic, hang_up},
      {verb::post, "/v1/whip", kHost, publish},
      {verb::get, "/v1/whip", kHost, show_nothing},
      {verb::get, "/v1/whip/{connection}", kHost, show_nothing},
      {verb::delete_, "/v1/whip/{connection}", kPublic, unpublish},
  });
  return kRoutes;
}

}  // namespace duelcast::api
