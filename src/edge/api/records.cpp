// What a moderator or a referee looks at: a battle's events, and stills of its hosts.
#include "common/battles/rules.h"
#include "edge/api/call.h"

namespace duelcast::api {
namespace {

namespace json = boost::json;

// By History::Kind: its name, and that of its subject.
constexpr auto kKinds = std::to_array<std::pair<const char*, const char*>>(
    {{"started", ""},       {"seated", "host"},     {"unseated", "host"},  {"removed", "host"},
     {"blanked", "host"},   {"unblanked", "host"},  {"muted", "host"},     {"unmuted", "host"},
     {"banned", ""},        {"next", "next"},       {"extended", "name"},  {"signed_off", ""},
     {"closed", "forfeit"}, {"end", "next"},        {"taken_down", ""},    {"timed_close", ""},
     {"overtime", ""},      {"clock_stopped", ""},  {"clock_resumed", ""}, {"banner", "text"},
     {"lobby_closed", ""},  {"close_recovered", ""}});

// Format 9 dates a stop at the creation if the cut before it was of an earlier format. That cut's slot is the
// best that is known.
History::Moment moment_of(const History::Event& event, const Media& media) {
  const auto [after_ms, index] = event.when;
  const bool undated = event.kind == History::Kind::clock_stopped && after_ms == 0 && index > 1;
  return undated ? History::Moment{(index - 1) * media.segment_ms, index - 1} : event.when;
}

json::object history_to_json(const Battle& battle, const History& history) {
  const auto dated = [&](const History::Moment& when) {
    return json::object{{"at_ms", battle.created_ms + when.after_ms}, {"index", when.index}};
  };
  json::array events;
  for (const History::Event& event : history.events) {
    json::object& item = events.emplace_back(dated(moment_of(event, battle.spec.media))).get_object();
    if (event.kind == History::Kind::banned && !event.subject.empty()) {
      item["kind"] = "banned_here";
      continue;
    }
    const auto [name, key] = kKinds.at(static_cast<size_t>(event.kind));
    item["kind"] = name;
    if (!event.subject.empty()) item[key] = event.subject;
  }
  json::array scores;
  for (const auto& [when, counts] : history.scores) {
    json::object& points = scores.emplace_back(dated(when)).get_object()["points"].emplace_object();
    for (size_t host = 0; host < counts.size(); ++host) points[battle.hosts.at(host).spec.id] = counts[host];
  }
  return {{"events", std::move(events)}, {"omitted_events", history.omitted}, {"scores", std::move(scores)}};
}

void events(const Call& call) {
  const auto answer = [respond = call.respond](const BattlePtr& battle) {
    if (!battle->history)
      throw Refusal(Code::out_of_window, "a battle that ended before 0.9.0 has no events");
    respond(HttpResponse::json(history_to_json(*battle, *battle->history)));
  };
  call.edge.stage().run(call.battle_id(), command::Read{.with_history = true},
                        then<BattlePtr>(call.respond, answer));
}

void still(const Call& call) {
  const std::string& host = call.arguments.at(1);
  const Reply<Bytes> show = then<Bytes>(call.respond, [respond = call.respond](const Bytes& jpeg) {
    respond({.content_type = "image/jpeg", .body = jpeg});
  });
  const auto make = [&edge = call.edge, host, show](const StageClient::Ruling& ruling) {
    if (!ruling.result()) return show(ruling.error);
    if (ruling.battle->spec.media.codec != CodecKind::h264)
      return show(Error{Code::unsupported, "only a battle with the h264 codec has stills"});
    if (stage::find_host(*ruling.battle, host) == nullptr)
      return show(Error{Code::unknown_host, "no host of this battle has this ID"});
    if (ruling.chunk.empty()) return show(Error{Code::not_found, "the host is sending no video"});
    edge.still(*ruling.battle, ruling.chunk, ruling.earlier, show);
  };
  call.edge.stage().run(call.battle_id(), command::Read{.chunk_of = host}, std::nullopt, make);
}

}  // namespace

std::span<const Route> record_routes() {
  using boost::beast::http::verb;
  static constexpr auto kRoutes = std::to_array<Route>({
      {verb::get, "/v1/battles/{battle}/events", kPlatform, events},
      {verb::get, "/v1/battles/{battle}/hosts/{host}/still.jpg", kPlatform, still},
  });
  return kRoutes;
}

}  // namespace duelcast::api
