// A host's devices, and a person's choice among them. See common/feeds/devices.h.
#include "common/feeds/devices.h"

#include <absl/strings/numbers.h>
#include <fmt/format.h>

#include "common/battles/rules.h"
#include "common/feeds/feed_line.h"
#include "contracts/protocol/json_reader.h"
#include "edge/api/call.h"
#include "edge/api/etags.h"

namespace duelcast::api {
namespace {

namespace json = boost::json;
using Ruling = StageClient::Ruling;

// With it, one host's tag is none of another's.
uint64_t stamp_of(const BattleId& battle, std::string_view host) {
  return hash64(host, hash64(to_string(battle)));
}

const char* kind_of(SenderProtocol protocol) {
  return protocol == SenderProtocol::whip ? "whip" : protocol == SenderProtocol::srt ? "srt" : "rtmp";
}

json::array devices_to_json(const SeatDevices& seat, const Host& host, const Battle& battle) {
  json::array all;
  if (!host.seat || battle.phase == Phase::ended) return all;
  if (!seat.holder && devices::is_fed(seat, battle))
    all.push_back(
        json::object{{"id", fmt::format("app-{}", host.since)}, {"kind", "app"}, {"state", "live"}});
  for (const EncoderDial& dial : devices::connected(seat, battle)) {
    const KnownEncoder* encoder = devices::find(seat.known, dial.encoder);
    if (encoder == nullptr) continue;
    const char* state = dial == seat.holder ? "live" : devices::has_left(seat.known, dial) ? "off" : "spare";
    all.push_back(json::object{{"id", fmt::format("{:016x}", dial.connection)},
                               {"kind", kind_of(encoder->protocol)},
                               {"state", state}});
  }
  return all;
}

HttpResponse devices_response(const Ruling& ruling, const std::string& id) {
  if (!ruling.result()) return HttpResponse::error(ruling.error);
  const Battle& battle = *ruling.battle;
  const Host* host = stage::find_host(battle, id);
  if (host == nullptr) return HttpResponse::error({Code::unknown_host, "no host of this battle has this ID"});
  HttpResponse response =
      HttpResponse::json(json::object{{"devices", devices_to_json(ruling.devices, *host, battle)}});
  response.with_header("ETag", to_etag({devices::revision(ruling.devices, *host), stamp_of(battle.id, id)}))
      .with_header("Access-Control-Expose-Headers", "ETag");
  return response;
}

// A removed host can read nothing else of the battle, so this tells her page where she may be seated next.
std::optional<HttpResponse> refusal_of(const Grant& grant, const Battle& battle) {
  try {
    stage::host_of(grant, battle);
    return std::nullopt;
  } catch (const Refusal& refusal) {
    const Host* host = stage::find_host(battle, grant.host);
    const bool is_hers =
        host != nullptr && (grant.battle ? grant.battle == battle.id : host->spec.room == grant.room);
    if (!is_hers) return HttpResponse::error(refusal.error());
    const bool goes_on = battle.phase == Phase::ended && battle.next;
    return HttpResponse::error(
        refusal.error(),
        {{"removed", true}, {"next", goes_on ? json::value(to_string(*battle.next)) : json::value()}});
  }
}

void run_about_devices(const Call& call, command::Command command) {
  const std::string& host = call.arguments.at(1);
  const auto grant = call.claims ? std::optional(call.claims->grant) : std::nullopt;
  if (grant && grant->host != host) throw Refusal(Code::forbidden, "the token is another host's");
  const auto run = [&stage = call.edge.stage(), grant, host, respond = call.respond,
                    command = std::move(command)](const BattlePtr& battle) {
    if (auto refusal = grant ? refusal_of(*grant, *battle) : std::nullopt)
      return respond(std::move(*refusal));
    stage.run(battle->id, command, std::nullopt,
              [=](const Ruling& ruling) { respond(devices_response(ruling, host)); });
  };
  call.edge.battle(
      call.battle_id(), nullptr, [grant](const Battle& copy) { return !grant || !refusal_of(*grant, copy); },
      then<BattlePtr>(call.respond, run));
}

void list_devices(const Call& call) {
  run_about_devices(call, command::Read{.devices_of = call.arguments.at(1)});
}

void pick(const Call& call, uint64_t connection) {
  const std::string& host = call.arguments.at(1);
  const std::optional<command::Tag> seen = if_match(call.request);
  if (!seen)
    throw Refusal(Code::precondition_required,
                  "this call needs the header If-Match, with the ETag of her devices");
  if (seen->stamp != stamp_of(call.battle_id(), host))
    throw Refusal(Code::precondition_failed,
                  "If-Match is not the ETag of this host's devices in this battle");
  run_about_devices(call, command::PickEncoder{host, connection, seen->revision});
}

void put_on_air(const Call& call) {
  const json::value body = call.body();
  const JsonReader reader(body);
  reader.allow_only({"id"});
  const std::string id = reader.at("id").text();
  uint64_t connection = 0;
  if (id.size() != 16 || !absl::SimpleHexAtoi(id, &connection) || connection == 0)
    reader.at("id").refuse("must be that of one of her encoders, since an app goes live by itself");
  pick(call, connection);
}

void take_off_air(const Call& call) {
  JsonReader(call.body()).allow_only({});
  pick(call, 0);
}

}  // namespace

std::span<const Route> device_routes() {
  using boost::beast::http::verb;
  static constexpr auto kRoutes = std::to_array<Route>({
      {verb::get, "/v1/battles/{battle}/hosts/{host}/devices", kPlatform | kHost, list_devices},
      {verb::put, "/v1/battles/{battle}/hosts/{host}/live-device", kPlatform | kHost, put_on_air},
      {verb::delete_, "/v1/battles/{battle}/hosts/{host}/live-device", kPlatform | kHost, take_off_air},
  });
  return kRoutes;
}

}  // namespace duelcast::api
