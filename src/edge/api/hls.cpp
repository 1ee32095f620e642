// A viewer's token opens a short playlist. That points to addresses signed for the battle, which are the same
// for every viewer and so can be cached.
#include <fmt/format.h>

#include "contracts/model/segment.h"
#include "edge/api/segments.h"

namespace duelcast::front {
namespace {

constexpr const char* kPlaylistType = "application/vnd.apple.mpegurl";
// Long enough for every live player. It is also how long a cache can show a battle that was taken down.
constexpr const char* kImmutable = "public, max-age=60, immutable";

Rendition signed_rendition(const Call& call) {
  const BattleId id = call.battle_id();
  if (!is_battle_signature(call.keys, id, call.arguments[1])) {
    throw Refusal(Code::forbidden, "the signature does not open this battle");
  }
  return {id, parse_layout(call.arguments[2])};
}

void require_playable(const Battle& battle, Layout layout) {
  require_h264(battle);
  if (battle.taken_down) throw Refusal(Code::taken_down, "the battle was taken down");
  if (!offers(battle, layout)) throw Refusal(Code::unknown_layout, "the battle does not offer this layout");
}

// Goes on with the battle, if the address is signed and names something that can be played.
template <class Next>
void with_rendition(const Call& call, Next next) {
  const Rendition rendition = signed_rendition(call);
  call.with_battle(
      [rendition, next = std::move(next)](const BattlePtr& battle) {
        require_playable(*battle, rendition.layout);
        next(battle, rendition);
      },
      Battles::offering(rendition.layout));
}

// HLS keeps a segment available for a playlist's length after it leaves the list, so that is half the window.
HttpResponse media_playlist(const Media& media, Duration window, Index newest, bool ended,
                            Index kept_from = 0) {
  const Index count = std::max<int64_t>(window / 2 / media.segment() - 1, 1);
  const Index first = newest + 1 - std::min(count, newest + 1);
  std::string text = fmt::format(
      "#EXTM3U\n#EXT-X-VERSION:7\n#EXT-X-TARGETDURATION:1\n#EXT-X-MEDIA-SEQUENCE:{}\n"
      "#EXT-X-INDEPENDENT-SEGMENTS\n#EXT-X-MAP:URI=\"init.mp4\"\n",
      first);
  for (Index index = first; index <= newest; ++index) {
    if (index < kept_from) text += "#EXT-X-GAP\n";
    text += fmt::format("#EXTINF:{:.3f},\n{}.m4s\n", to_seconds(media.segment()), index);
  }
  if (ended) text += "#EXT-X-ENDLIST\n";
  return {
      .content_type = kPlaylistType, .body = Bytes(std::move(text)), .cache_control = "public, max-age=1"};
}

void entry(const Call& call) {
  const Layout layout = parse_layout(call.arguments[1]);
  const std::string signature = sign_battle(call.keys, call.battle_id());
  call.with_battle(
      [respond = call.respond, layout, signature](const BattlePtr& battle) {
        require_playable(*battle, layout);
        // The address is relative, so that it holds behind a proxy that adds a prefix.
        std::string text =
            fmt::format("#EXTM3U\n#EXT-X-STREAM-INF:BANDWIDTH={}\n{}/{}/live.m3u8\n",
                        battle->spec.media.rung_bits_per_s[layout.rung()], signature, to_string(layout));
        respond({.content_type = kPlaylistType, .body = Bytes(std::move(text))});
      },
      Battles::offering(layout));
}

void playlist(const Call& call) {
  with_rendition(call, [&edge = call.edge, respond = call.respond, window = call.node.settings().cut_window](
                           const BattlePtr& battle, const Rendition& rendition) {
    const Media& media = battle->spec.media;
    if (battle->phase == Phase::ended && battle->newest) {
      return respond(media_playlist(media, window, *battle->newest, true));
    }
    edge.fetch(rendition, std::nullopt, then<Edge::Fetched>(respond, [=](const Edge::Fetched& fetched) {
                 const CutHeader header = wire::decode<Segment>(fetched.segment.slice(1)).header;
                 respond(media_playlist(media, window, header.index, header.has(CutHeader::kLast),
                                        fetched.kept_from));
               }));
  });
}

void signed_init(const Call& call) {
  with_rendition(call, [respond = call.respond](const BattlePtr& battle, const Rendition& rendition) {
    respond({.content_type = "video/mp4",
             .body = init_segment(*battle, rendition.layout.size),
             .cache_control = kImmutable});
  });
}

void fragment(const Call& call) {
  const Index index = parse_whole("the index", call.arguments[3], 0, kMaxIndex);
  const auto answer = [respond = call.respond](const Edge::Fetched& fetched) {
    for (const Track& track : wire::decode<Segment>(fetched.segment.slice(1)).tracks) {
      if (track.kind != TrackKind::video) continue;
      return respond({.content_type = "video/mp4", .body = track.data, .cache_control = kImmutable});
    }
    throw Refusal(Code::not_found, "the segment has no video");
  };
  with_rendition(call, [&edge = call.edge, index, reply = then<Edge::Fetched>(call.respond, answer)](
                           const BattlePtr& /*battle*/, const Rendition& rendition) {
    edge.fetch(rendition, index, reply);
  });
}

}  // namespace

std::span<const Route> hls_routes() {
  using boost::beast::http::verb;
  static constexpr auto kRoutes = std::to_array<Route>({
      {verb::get, "/v1/battles/{battle}/hls/{signature}/{layout}/{index}.m4s", kPublic, fragment},
      {verb::get, "/v1/battles/{battle}/hls/{signature}/{layout}/live.m3u8", kPublic, playlist},
      {verb::get, "/v1/battles/{battle}/hls/{signature}/{layout}/init.mp4", kPublic, signed_init},
      {verb::get, "/v1/battles/{battle}/hls/{layout}.m3u8", kAnyone, entry},
  });
  return kRoutes;
}

}  // namespace duelcast::front
