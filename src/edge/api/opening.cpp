#include "edge/api/opening.h"

#include <absl/strings/escaping.h>

#include "common/media/codec.h"
#include "contracts/protocol/battle_json.h"
#include "edge/api/gzip.h"
#include "edge/api/segments.h"
#include "edge/viewers/layout_choice.h"

namespace duelcast::api {
namespace {

// The battle and the picture hold up the directions, so one that takes longer is left out. A viewer needs
// those most from an edge that is cut off.
constexpr Duration kBattleWait = 500ms;
constexpr Duration kPictureWait = 200ms;

// Those of the shape that the battle offers, from the lowest up, or else those of the other.
std::vector<Size> offered_sizes(const Battle& battle, bool landscape) {
  std::array<std::vector<Size>, 2> by_shape;
  for (Size size = 0; size < kSizes; ++size) {
    if ((battle.spec.sizes >> size & 1U) != 0) by_shape[size / kRungs].push_back(size);
  }
  if (landscape) std::swap(by_shape[0], by_shape[1]);
  return by_shape[0].empty() ? by_shape[1] : by_shape[0];
}

std::string base64(const Bytes& bytes) { return absl::Base64Escape({bytes.data(), bytes.size()}); }

void add_opening(Edge& edge, const Battle& battle, const Grant& grant, bool landscape,
                 boost::json::object answer, const std::function<void(const boost::json::object&)>& respond) {
  answer["battle"] = battle_to_json(battle, false);
  const Media& media = battle.spec.media;
  if (media.codec != CodecKind::h264 || !can_mix(media) || battle.phase == Phase::ended)
    return respond(answer);

  const std::vector<Size> sizes = offered_sizes(battle, landscape);
  boost::json::object& inits = answer["inits"].emplace_object();
  inits["sound"] = base64(sound_init_segment(battle));
  for (const Size size : sizes) inits[size_name(size)] = base64(init_segment(battle, size));
  const Layout lowest{default_focus(battle, grant, sizes.at(0)), sizes[0]};
  const auto finish = [respond, answer = std::move(answer)](const Result<Edge::Fetched>& fetched) {
    boost::json::object whole = answer;
    if (fetched) whole["picture"] = base64(fetched->segment);
    respond(whole);
  };
  edge.fetch({battle.id, lowest}, std::nullopt, finish, kPictureWait);
}

}  // namespace

void answer_with_opening(const Call& call, bool landscape, boost::json::object directions) {
  const auto send = [respond = call.respond,
                     packs = takes_gzip(call.request)](const boost::json::object& answer) {
    respond(packs ? gzipped(HttpResponse::json(answer)) : HttpResponse::json(answer));
  };
  const Grant& grant = call.claims->grant;
  const auto add = then<BattlePtr>(call.respond, [=, &edge = call.edge](const BattlePtr& battle) {
    add_opening(edge, *battle, grant, landscape, directions, send);
  });
  const auto only_direct = [send, directions = std::move(directions)] { send(directions); };
  const auto late = std::make_shared<Timer>(call.node, only_direct);
  late->set_in(kBattleWait);
  call.edge.battle(call.battle_id(), &grant, {}, [=](const Result<BattlePtr>& battle) {
    if (!late->pending()) return;
    late->cancel();
    battle || !is_transient(battle.error().code) ? add(battle) : only_direct();
  });
}

}  // namespace duelcast::api
