// One vote or gift over HTTP.
#include <fmt/format.h>

#include "common/battles/rules.h"
#include "contracts/protocol/battle_json.h"
#include "contracts/protocol/json_reader.h"
#include "edge/api/call.h"

namespace duelcast::api {
namespace {

std::string why_forbidden(std::optional<uint16_t> limit) {
  if (!limit) return "this vote is not allowed";
  if (limit == 0) return "this battle takes only gifts";
  return fmt::format(
      "free_votes_per_viewer is {}: a free vote needs a viewer's token with a sub that has some left",
      *limit);
}

HttpResponse response_to(VoteAnswer answer, const Battle& battle, const Vote& vote = {}) {
  if (battle.in_lobby() && answer.verdict == Verdict::forbidden)
    return HttpResponse::error({Code::forbidden, "the battle has not started"});
  if (battle.in_lobby() && answer.verdict == Verdict::retry)
    return HttpResponse::error(
        {Code::unavailable, "send the vote again under the same ID, once the battle has started"});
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
      return HttpResponse::error({Code::forbidden, why_forbidden(battle.spec.free_votes_per_viewer)});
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

bool may_yet_seat(const Battle& battle, const std::string& host) {
  return battle.phase == Phase::voting && battle.hosts.size() < kMaxHosts && !host.empty() &&
         host.size() <= stage::kMaxIdBytes;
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
  const auto send = [&edge = call.edge, respond = call.respond, vote, id,
                     claims = call.claims](const BattlePtr& battle) {
    const Host* host = stage::find_host(*battle, id);
    // She may yet be seated, and an earlier attempt then count. So nothing may invite a refund.
    if (host == nullptr && vote.gift != 0 && may_yet_seat(*battle, id)) {
      throw Refusal(Code::unavailable,
                    "no host of this battle has this ID so far: seat her, and send the gift again");
    }
    if (host == nullptr) throw Refusal(Code::unknown_host, "no host of this battle has this ID");
    edge.vote(
        battle->id, {vote.id, static_cast<HostNumber>(host - battle->hosts.data()), vote.gift},
        [respond, battle, vote](VoteAnswer answer) { respond(response_to(answer, *battle, vote)); },
        claims ? &claims->grant : nullptr);
  };
  call.edge.battle(
      call.battle_id(), call.claims ? &call.claims->grant : nullptr,
      [id](const Battle& battle) { return stage::find_host(battle, id) != nullptr; },
      [&edge = call.edge, claims = call.claims, battle = call.battle_id(), vote, id,
       next = then<BattlePtr>(call.respond, send)](const Result<BattlePtr>& copy) {
        if (claims && !copy && copy.error().code == Code::unavailable && id.size() <= stage::kMaxIdBytes)
          edge.keep_vote(battle, vote.id, id, claims->grant);
        next(copy);
      });
}

}  // namespace

std::span<const Route> vote_routes() {
  static constexpr Route kRoute{
      boost::beast::http::verb::post, "/v1/battles/{battle}/votes", kPlatform | kViewer, cast, {"visit"}};
  return {&kRoute, 1};
}

}  // namespace duelcast::api
