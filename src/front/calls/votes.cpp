// One vote or gift over HTTP.
#include <algorithm>

#include "front/battle_json.h"
#include "front/calls/call.h"
#include "front/json_reader.h"

namespace duelcast::front {
namespace {

HttpResponse response_to(VoteAnswer answer, const Battle& battle) {
  switch (answer.verdict) {
    case Verdict::retry:
      return HttpResponse::error(
          {Code::unavailable, "the vote may not be saved: send it again under the same ID"});
    case Verdict::unknown_host:
      return HttpResponse::error({Code::unknown_host, "this host takes no votes in this battle"});
    case Verdict::unknown_battle:
      return HttpResponse::error({Code::unknown_battle, "no battle has this ID"});
    case Verdict::forbidden:
      return HttpResponse::error({Code::forbidden, "this vote is not allowed"});
    case Verdict::rate_limited:
      return HttpResponse::error(
          {Code::rate_limited, "too many votes: send it again later under the same ID"});
    default:
      break;
  }
  boost::json::object body{{"verdict", name_of(answer.verdict)}, {"host", nullptr}};
  if (answer.saved()) {
    // The ID was first sent for a host who is too new for this copy of the battle.
    if (answer.host >= battle.hosts.size()) return response_to({Verdict::retry}, battle);
    body["host"] = battle.hosts[answer.host].spec.id;
  }
  return HttpResponse::json(std::move(body));
}

struct Cast {
  void operator()(const BattlePtr& battle) const {
    const auto found =
        std::ranges::find(battle->hosts, host, [](const Host& entry) { return entry.spec.id; });
    if (found == battle->hosts.end()) {
      if (!may_ask_stage) throw Refusal(Code::unknown_host, "no host of this battle has this ID");
      const Cast again{edge, respond, vote, host, false};
      return edge.stage().run(battle->id, command::Read{}, then<BattlePtr>(respond, again));
    }
    const Vote numbered{vote.id, static_cast<HostNumber>(found - battle->hosts.begin()), vote.gift};
    edge.vote(battle->id, numbered,
              [respond = respond, battle](VoteAnswer answer) { respond(response_to(answer, *battle)); });
  }

  Edge& edge;
  Respond respond;
  Vote vote;
  std::string host;
  // The platform may have seated the host a moment ago. Viewers must not be able to put load on the stage.
  bool may_ask_stage;
};

void cast(const Call& call) {
  const boost::json::value body = call.body();
  const JsonReader reader(body);
  reader.allow_only({"id", "host", "points"});
  Vote vote{reader.at("id").parsed(parse_vote_id)};
  if (const auto points = reader.find("points")) {
    if (!call.from_platform()) throw Refusal(Code::forbidden, "only the platform may send points");
    vote.gift = points->whole(1, std::numeric_limits<uint32_t>::max());
  }
  if (!call.from_platform() && !call.limits.take_vote(call.credential()))
    return call.respond(response_to({Verdict::rate_limited}, {}));
  call.with_battle(Cast{call.edge, call.respond, vote, reader.at("host").text(), call.from_platform()});
}

}  // namespace

std::span<const Route> vote_routes() {
  static constexpr Route kRoute{boost::beast::http::verb::post, "/v1/battles/{battle}/votes",
                                kPlatform | kViewer, cast};
  return {&kRoute, 1};
}

}  // namespace duelcast::front
