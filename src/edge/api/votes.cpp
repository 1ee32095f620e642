// One vote or gift over HTTP.
#include "common/battles/rules.h"
#include "contracts/protocol/battle_json.h"
#include "contracts/protocol/json_reader.h"
#include "edge/api/proxy_pass.h"

namespace duelcast::api {
namespace {

HttpResponse response_to(VoteAnswer answer, const Battle& battle, const Vote& vote = {}) {
  switch (answer.verdict) {
    case Verdict::retry:
      return HttpResponse::error(
          {Code::unavailable, "the vote may not be saved: send it again under the same ID"});
    case Verdict::unknown_host:
      return HttpResponse::error(
          {Code::unknown_host, "this host was removed from the battle, so the vote does not count"});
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
  boost::json::object body{{"verdict", name_of(answer.verdict)}, {"host", nullptr}, {"points", nullptr}};
  if (answer.saved()) {
    // The ID was first sent for a host who is too new for this copy of the battle.
    if (answer.host >= battle.hosts.size()) return response_to({Verdict::retry}, battle);
    body["host"] = battle.hosts[answer.host].spec.id;
    if (const uint64_t points = answer.other_points ? answer.points : vote.points(); points != 0)
      body["points"] = points;
  }
  return HttpResponse::json(std::move(body));
}

void cast(const Call& call) {
  if (call.claims && call.claims->grant.only_watches)
    throw Refusal(Code::forbidden, "a spectator's token may only watch");
  const boost::json::value body = call.body();
  const JsonReader reader(body);
  reader.allow_only({"id", "host", "points"});
  Vote vote{reader.at("id").parsed(parse_vote_id)};
  if (const auto points = reader.find("points")) {
    if (!call.from_platform()) throw Refusal(Code::forbidden, "only the platform may send points");
    vote.gift = points->whole(1, std::numeric_limits<uint32_t>::max());
  }
  if (!call.from_platform() && !call.edge.admit_vote(call.claims->grant, call.battle_id(), vote.id))
    return call.respond(response_to({Verdict::rate_limited}, {}));
  const std::string id = reader.at("host").text();
  const std::optional<ProxyPass> pass = ProxyPass::of(call.request);
  const Respond respond = pass ? pass->minding_copies(call.respond) : call.respond;
  const auto send = [&edge = call.edge, respond, vote, id, claims = call.claims, probe = call.request.probe,
                     pass](const BattlePtr& battle) {
    const Host* host = stage::find_host(*battle, id);
    if (host == nullptr) throw Refusal(Code::unknown_host, "no host of this battle has this ID");
    const auto number = static_cast<HostNumber>(host - battle->hosts.data());
    const auto go_on = [=, &edge](const std::optional<Error>& absent) {
      if (absent) return respond(HttpResponse::error(*absent));
      edge.vote(
          battle->id, {vote.id, number, vote.gift},
          [respond, battle, vote](VoteAnswer answer) { respond(response_to(answer, *battle, vote)); },
          claims ? &claims->grant : nullptr);
    };
    // Before a guest was seated, a later attempt may have been answered `unknown_host`, and the gift
    // refunded. So its caller must be seen to wait after the seating.
    if (claims || number < battle->spec.hosts.size() || battle->outcome != Outcome::pending)
      return go_on(std::nullopt);
    if (!pass) return edge.stage().check_caller(probe, go_on);
    if (pass->reading.us > pass->age_us) return go_on(std::nullopt);
    edge.tenure(*battle, number, pass->tries == 0 ? pass->age_us : UINT64_MAX,
                then<Duration>(respond, [respond, pass](Duration tenure) {
                  respond(pass->again({.us = static_cast<uint64_t>(tenure / 1us)}));
                }));
  };
  call.edge.battle(
      call.battle_id(), call.claims ? &call.claims->grant : nullptr,
      [id](const Battle& battle) { return stage::find_host(battle, id) != nullptr; },
      [&edge = call.edge, claims = call.claims, battle = call.battle_id(), vote, id,
       next = then<BattlePtr>(respond, send)](const Result<BattlePtr>& copy) {
        if (claims && !copy && copy.error().code == Code::unavailable && id.size() <= stage::kMaxIdBytes)
          edge.keep_vote(battle, vote.id, id, claims->grant);
        next(copy);
      });
}

}  // namespace

std::span<const Route> vote_routes() {
  static constexpr Route kRoute{boost::beast::http::verb::post, "/v1/battles/{battle}/votes",
                                kPlatform | kViewer, cast};
  return {&kRoute, 1};
}

}  // namespace duelcast::api
