// Segments, and what a player needs before them.
#include "edge/api/segments.h"

#include <map>

#include "common/media/codec.h"
#include "common/media/h264/cmaf.h"

namespace duelcast::api {
namespace {

// A shared cache would give these to clients that show no token.
constexpr const char* kImmutableForCaller = "private, max-age=60, immutable";

void segment(const Call& call) {
  const Rendition rendition{call.battle_id(), parse_layout(call.arguments[1])};
  std::optional<Index> index;
  if (call.arguments[2] != "newest") index = parse_whole("the index", call.arguments[2], 0, kMaxIndex);
  const auto mixer = call.request.query("mixer");

  const auto answer = [respond = call.respond, &node = call.node,
                       cacheable = index && !mixer](const Edge::Fetched& fetched) {
    HttpResponse response{.content_type = "application/octet-stream", .body = fetched.segment};
    if (cacheable) response.cache_control = kImmutableForCaller;
    if (const Member* maker = node.fleet().find(fetched.mixer))
      response.with_header("Duelcast-Mixer", maker->name);
    respond(std::move(response));
  };
  const Reply<Edge::Fetched> reply = then<Edge::Fetched>(call.respond, answer);
  if (!mixer) {
    if (rendition.layout.chained())
      throw Refusal(Code::unknown_layout, "over HTTP, only ?mixer= gives a chain");
    if (call.from_platform()) return call.edge.fetch(rendition, index, reply);
    // The segment shows a countdown, so its viewer may tap.
    return call.with_battle([&edge = call.edge, viewer = call.claims->as_viewer(), rendition, index,
                             reply](const BattlePtr& battle) {
      edge.note_use(battle->id, viewer, HttpUse::watch, [=, &edge](bool saved) {
        saved ? edge.fetch_for(viewer, rendition, index, reply)
              : reply(Error{Code::unavailable, "the battle's stage does not answer"});
      });
    });
  }
  if (!call.from_platform()) throw Refusal(Code::forbidden, "only the platform may choose a mixer");
  if (!index) throw Refusal(Code::malformed, "choosing a mixer needs an index, not newest");
  call.edge.audit(rendition, *index, parse_whole("mixer", *mixer, 0, 999), reply);
}

void init(const Call& call) {
  call.with_battle([respond = call.respond, size = parse_size(call.arguments[1])](const BattlePtr& battle) {
    respond({.content_type = "video/mp4",
             .body = init_segment(*battle, size),
             .cache_control = kImmutableForCaller});
  });
}

void sound_init(const Call& call) {
  call.with_battle([respond = call.respond](const BattlePtr& battle) {
    respond({.content_type = "audio/mp4",
             .body = sound_init_segment(*battle),
             .cache_control = kImmutableForCaller});
  });
}

}  // namespace

void require_h264(const Battle& battle) {
  if (battle.spec.media.codec != CodecKind::h264) {
    throw Refusal(Code::unsupported, "only a battle with the h264 codec has MP4 and HLS addresses");
  }
}

Bytes init_segment(const Battle& battle, Size size) {
  require_h264(battle);
  const Codec* codec = find_codec(battle.spec.media);
  if (!can_mix(battle.spec.media))
    throw Refusal(Code::unsupported, "this edge lacks the battle's codec version");
  // Making one opens an encoder, and every joining player asks. There are a few hundred at most.
  thread_local std::map<std::tuple<const Codec*, int, int, Size>, Bytes> made;
  Bytes& init = made[{codec, battle.spec.media.codec_version, battle.spec.media.fps, size}];
  if (init.empty()) init = codec->init_segment(battle.spec.media, size);
  return init;
}

Bytes sound_init_segment(const Battle& battle) {
  require_h264(battle);
  static const Bytes init(h264::cmaf_sound_init());
  return init;
}

std::span<const Route> segment_routes() {
  using boost::beast::http::verb;
  static constexpr auto kRoutes = std::to_array<Route>({
      {verb::get, "/v1/battles/{battle}/segments/{layout}/{index}", kAnyone, segment, {"visit"}},
      {verb::get, "/v1/battles/{battle}/sound.mp4", kAnyone, sound_init},
      {verb::get, "/v1/battles/{battle}/init/{size}.mp4", kAnyone, init},
  });
  return kRoutes;
}

}  // namespace duelcast::api
