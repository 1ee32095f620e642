// The gifts in a battle's final.
#include "edge/api/call.h"

namespace duelcast::api {
namespace {

namespace json = boost::json;

json::object gift_to_json(const Gift& gift, const Battle& battle) {
  json::object out{{"id", to_string(gift.id)},
                   {"host", battle.hosts.at(gift.host).spec.id},
                   {"points", gift.points != 0 ? json::value(gift.points) : json::value()}};
  // The tally's clock may differ from the stage's.
  if (gift.counted_ms != 0)
    out["counted_ms"] =
        std::min(std::max({gift.counted_ms, battle.created_ms, battle.started_ms}), battle.closed_ms);
  return out;
}

void list_gifts(const Call& call) {
  stage::GiftQuery query;
  query.limit =
      parse_whole("limit", call.request.query("limit").value_or("1000"), 1, stage::GiftQuery::kMost);
  if (const std::string cursor = call.request.query("cursor").value_or(""); !cursor.empty()) {
    try {
      query.from = parse_vote_id(cursor);
    } catch (const Refusal&) {
      throw Refusal(Code::malformed, "the cursor is not one that a page gave");
    }
  }
  const auto answer = [respond = call.respond](const StageClient::Gifts& read) {
    json::object body;
    json::array& gifts = body["gifts"].emplace_array();
    for (const Gift& gift : read.page.gifts) gifts.emplace_back(gift_to_json(gift, *read.battle));
    body["cursor"] = read.page.next ? json::value(to_string(*read.page.next)) : json::value();
    respond(HttpResponse::json(std::move(body)));
  };
  call.edge.stage().read_gifts(call.battle_id(), query, then<StageClient::Gifts>(call.respond, answer));
}

void read_gift(const Call& call) {
  const VoteId id = parse_vote_id(call.arguments.at(1));
  const auto answer = [respond = call.respond, id](const StageClient::Gifts& read) {
    const bool counted = !read.page.gifts.empty();
    json::object body = counted ? gift_to_json(read.page.gifts.front(), *read.battle)
                                : json::object{{"id", to_string(id)}, {"host", nullptr}, {"points", nullptr}};
    body["counted"] = counted;
    respond(HttpResponse::json(std::move(body)));
  };
  call.edge.stage().read_gifts(call.battle_id(), {.ids = {id}},
                               then<StageClient::Gifts>(call.respond, answer));
}

}  // namespace

std::span<const Route> gift_routes() {
  using boost::beast::http::verb;
  static constexpr auto kRoutes = std::to_array<Route>({
      {verb::get, "/v1/battles/{battle}/gifts", kPlatform, list_gifts, {"limit", "cursor"}},
      {verb::get, "/v1/battles/{battle}/gifts/{gift}", kPlatform, read_gift},
  });
  return kRoutes;
}

}  // namespace duelcast::api
