// The way into the hosts' call. See docs/call.md.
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
  return {{"revision", answer.revision},  {"battle", to_string(state.battle)}, {"since", state.since},
          {"displaced", state.displaced}, {"should_move", state.should_move},  {"hosts", std::move(hosts)}};
}

void dial_call(const Call& call) {
  const HttpRequest& request = call.request;
  if (!absl::StartsWithIgnoreCase(std::string(request.header("Content-Type")), "application/sdp"))
    throw Refusal(Code::malformed, "the body must be an offer, with the Content-Type application/sdp");
  const std::optional<std::string> last = request.query("instead_of");
  const NodeId avoided = last ? call::parse_id(*last).node : NodeId::none;
  const call::Dial dial{.battle = call.battle_id(),
                        .token = call.from_platform() ? "" : call.credential(),
                        .offer = request.message.body(),
                        .rank = {number_in_query(request, "since"), number_in_query(request, "dial")},
                        .feed = number_in_query(request, "feed")};
  const auto answered = [respond = call.respond](NodeId from, const call::Answer& answer) {
    if (answer.error.code != Code::ok) return respond(HttpResponse::error(answer.error));
    // It is relative, since a proxy may serve the edge below a path.
    respond(HttpResponse{.status = 201, .content_type = "application/sdp", .body = Bytes(answer.sdp)}
                .with_header("Location", "../../connections/" + call::to_text({from, answer.secret}))
                .with_header("Access-Control-Expose-Headers", "Location"));
  };
  // An edge that has just started learns the fleet's format with the battle.
  call.with_battle([&node = call.node, dial, avoided, answered](const BattlePtr& /*battle*/) {
    if (node.format() < call::Dial::kSince)
      throw Refusal(Code::unsupported, "the call needs the upgrade to be finalized");
    node.part<call::Dialler>()->dial(dial, avoided, answered);
  });
}

void ask_connection(const Call& call, call::Ask ask) {
  const call::Id id = call::parse_id(call.arguments.at(0));
  if (call.node.format() < call::Ask::kSince)
    throw Refusal(Code::unavailable, "this edge does not know that the upgrade is finalized");
  ask.secret = id.secret;
  call.node.part<call::Dialler>()->ask(id.node, ask, [respond = call.respond](NodeId, const auto& answer) {
    respond(answer.error.code == Code::ok ? HttpResponse::json(call_state_to_json(answer))
                                          : HttpResponse::error(answer.error));
  });
}

void read_connection(const Call& call) {
  ask_connection(call, {.after = number_in_query(call.request, "after")});
}

void hang_up(const Call& call) { ask_connection(call, {.hangs_up = true}); }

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
  });
  return kRoutes;
}

}  // namespace duelcast::api
