// One vote or gift over HTTP, and the withdrawal of a gift.
#include <fmt/format.h>

#include "common/battles/rules.h"
#include "contracts/protocol/battle_json.h"
#include "contracts/protocol/json_reader.h"
#include "edge/api/call.h"
#include "edge/votes/vote_rules.h"

namespace duelcast::api {
namespace {

constexpr const char* kEnrolFirst =
    "this edge does not know the voter, so the vote was not taken: send it again with ?visit=..., and call "
    "POST battles/ID/enrol?visit=... before you offer votes";

constexpr std::string_view kEnrolBefore =
    ", and a result tells of a missing vote only if its viewer has enrolled, as by POST battles/ID/enrol";

// A vote as its caller sent it.
struct Sent {
  Vote vote;
  std::string host;
  // Empty for the platform.
  std::optional<Grant> grant;
};

// A lane keeps no reason with a refusal, so a repeat may be told several.
std::string why_forbidden(const Battle* battle, const Sent& sent) {
  if (sent.vote.gift != 0) return "a gift with this ID was withdrawn";
  const std::optional<Grant>& grant = sent.grant;
  if (battle == nullptr || (grant && !grant->opens(*battle))) return "the token does not open this battle";
  if (battle->in_lobby()) return "the battle has not started";
  const std::optional<uint16_t> limit = battle->spec.free_votes_per_viewer;
  constexpr const char* kEarlier = "a vote with this ID was refused before";
  if (!limit) return kEarlier;
  if (limit == 0) return "this battle takes only gifts";
  return fmt::format(
      "free_votes_per_viewer is {}: a free vote needs a viewer's token with a sub that has some left, or "
      "else {}",
      *limit, kEarlier);
}

std::string why_unknown(const Battle* battle, const std::string& id) {
  const Host* host = battle != nullptr ? stage::find_host(*battle, id) : nullptr;
  if (host == nullptr) return "no host of this battle has this ID";
  return host->removed ? "this host was removed from the battle, so the vote does not count"
                       : "a vote with this ID was refused before this host was seated";
}

std::string why_retry(const Battle* battle, const Sent& sent) {
  if (is_withdrawal(sent.vote)) return "the gift may not be withdrawn yet: make the call again";
  const std::string_view enrol = sent.grant ? kEnrolBefore : "";
  if (battle == nullptr) {
    return fmt::format(
        "this edge knows no battle with this ID so far{}: check that, and send the vote again under the same "
        "ID",
        enrol);
  }
  if (sent.vote.gift != 0 && stage::find_host(*battle, sent.host) == nullptr) {
    return fmt::format(
        "no host of this battle has the ID \"{}\" so far: seat her or correct it and send the gift again, or "
        "withdraw it",
        sent.host);
  }
  if (sent.vote.gift != 0 && battle->in_lobby())
    return "send the vote again under the same ID, once the battle has started";
  return fmt::format("the vote may not be saved{}: send it again under the same ID", enrol);
}

// `battle` is null if this edge lacks it.
HttpResponse response_to(VoteAnswer answer, const Battle* battle, const Sent& sent) {
  switch (answer.verdict) {
    case Verdict::retry:
      return HttpResponse::error({Code::unavailable, why_retry(battle, sent)});
    case Verdict::unknown_host:
      return HttpResponse::error({Code::unknown_host, why_unknown(battle, sent.host)});
    case Verdict::unknown_battle:
      return HttpResponse::error({Code::unknown_battle, "no battle has this ID"});
    case Verdict::forbidden:
      return HttpResponse::error({Code::forbidden, why_forbidden(battle, sent)});
    case Verdict::rate_limited:
      return HttpResponse::error(
          {Code::rate_limited, "too many votes: send it again later under the same ID"});
    default:
      break;
  }
  boost::json::object body{{"verdict", name_of(answer.verdict)}, {"host", nullptr}, {"points", nullptr}};
  if (answer.saved()) {
    const bool named = battle != nullptr && answer.host < battle->hosts.size();
    // The ID was first sent for a host who is too new for this copy of the battle, or whom a restored stage
    // has forgotten.
    if (!named && answer.verdict != Verdict::counted) {
      const bool lost = battle != nullptr && battle->outcome == Outcome::lost;
      return response_to({lost ? Verdict::expired : Verdict::retry}, battle, sent);
    }
    body["host"] = named ? battle->hosts[answer.host].spec.id : sent.host;
    if (const uint64_t points = answer.other_points ? answer.points : sent.vote.points(); points != 0)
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
    return call.respond(response_to({Verdict::rate_limited}, nullptr, {}));
  Sent sent{vote, reader.at("host").text(), call.claims ? std::optional(call.claims->grant) : std::nullopt};
  // No host has an empty ID either, and that takes no room while its vote is kept.
  if (sent.host.size() > stage::kMaxIdBytes) sent.host = std::string();
  const auto answered = [&edge = call.edge, respond = call.respond, id = call.battle_id(),
                         sent](VoteAnswer answer) { respond(response_to(answer, edge.copy_of(id), sent)); };
  const auto send = [&edge = call.edge, id = call.battle_id(), sent, answered] {
    edge.vote(id, sent.vote, answered, sent.grant ? &*sent.grant : nullptr, sent.host);
  };
  if (!sent.grant || sent.grant->visit != 0) return send();
  call.edge.battle(
      call.battle_id(), &*sent.grant, {},
      [&edge = call.edge, respond = call.respond, sent, send](const Result<BattlePtr>& battle) {
        const bool unknown =
            battle ? edge.lacks_voter(**battle, *sent.grant) : is_transient(battle.error().code);
        unknown ? respond(HttpResponse::error({Code::precondition_required, kEnrolFirst})) : send();
      });
}

void withdraw(const Call& call) {
  const Sent sent{withdrawal_of(parse_vote_id(call.arguments.at(1))), {}, {}};
  call.edge.vote(
      call.battle_id(), sent.vote,
      [&edge = call.edge, respond = call.respond, id = call.battle_id(), sent](VoteAnswer answer) {
        using enum Verdict;
        if (answer.verdict != forbidden && answer.verdict != closed && answer.verdict != full)
          return respond(response_to(answer, edge.copy_of(id), sent));
        respond(HttpResponse::json({{"verdict", "withdrawn"}, {"host", nullptr}, {"points", nullptr}}));
      });
}

}  // namespace

std::span<const Route> vote_routes() {
  using boost::beast::http::verb;
  static constexpr auto kRoutes = std::to_array<Route>({
      {verb::post, "/v1/battles/{battle}/votes", kPlatform | kViewer, cast, {"visit"}, IfFull::served},
      {verb::delete_, "/v1/battles/{battle}/gifts/{gift}", kPlatform, withdraw, {}, IfFull::served},
  });
  return kRoutes;
}

}  // namespace duelcast::api
