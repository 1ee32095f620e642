// A viewer's token opens a short playlist. That points to addresses signed for the battle, which are the same
// for every viewer and so can be cached. A host gets addresses of its own.
#include <fmt/format.h>

#include "base/hash.h"
#include "common/media/h264/geometry.h"
#include "contracts/model/segment.h"
#include "edge/api/call.h"
#include "edge/api/segments.h"

namespace duelcast::api {
namespace {

constexpr const char* kPlaylistType = "application/vnd.apple.mpegurl";
// For init segments, which show nothing.
constexpr const char* kImmutable = "public, max-age=60, immutable";
// A take-down must reach every viewer of a shared cache, so that asks again each second. Without the last
// words, Varnish would serve its old copy meanwhile.
constexpr const char* kForASecond = "public, max-age=0, s-maxage=1, stale-while-revalidate=0";
// Proxies and players give up on a playlist that takes much longer.
constexpr Duration kRepeatAfter = 1s;
// How long a request waits for an outage's end.
constexpr Duration kLongestOutage = 20s;

Rendition signed_rendition(const Call& call) {
  const BattleId id = call.battle_id();
  if (!is_battle_signature(call.keyring.keys(), id, call.arguments[1])) {
    throw Refusal(Code::forbidden, "the signature does not open this battle");
  }
  return {id, parse_layout(call.arguments[2])};
}

void require_playable(const Battle& battle, Layout layout) {
  require_h264(battle);
  if (battle.taken_down) throw Refusal(Code::taken_down, "the battle was taken down");
  if (!offers(battle, layout)) throw Refusal(Code::unknown_layout, "the battle does not offer this layout");
}

// A request at a signed address. Players give up at an error but wait for an answer, so through an outage it
// is tried again.
struct SignedCall {
  using Serve = std::function<void(const SignedCall&, const BattlePtr&)>;

  void look_up() const {
    edge.battle(rendition.battle, &grant, Battles::offering(rendition.layout),
                [*this](const Result<BattlePtr>& found) {
                  if (!found) return fail(found.error());
                  then<BattlePtr>(respond, [this](const BattlePtr& battle) {
                    require_playable(*battle, rendition.layout);
                    serve(*this, battle);
                  })(found);
                });
  }

  void fail(const Error& error) const {
    const bool outage = error.code == Code::unavailable || error.code == Code::timeout;
    const bool crowded_out = error.code == Code::overloaded && playlists.may_wait_for_room(rendition);
    if (!(outage || crowded_out) || node.now() >= wait_until || playlists.draining())
      return respond(HttpResponse::error(error));
    SignedCall next = *this;
    next.again = true;
    playlists.try_again([next] { next.look_up(); });
  }

  Edge& edge;
  Node& node;
  Playlists& playlists;
  Respond respond;
  Rendition rendition;
  Grant grant;
  Time wait_until;
  Serve serve;
  bool again = false;
  bool awaited_start = false;
};

// Goes on with the battle, if the address is signed and names something that can be played.
void with_rendition(const Call& call, SignedCall::Serve serve) {
  const Rendition rendition = signed_rendition(call);
  const Grant grant{.battle = rendition.battle, .host = host_of_signature(call.arguments[1])};
  // A proxy says so if it has other edges to ask first.
  const Time wait_until =
      call.node.now() + (call.request.header("Duelcast-Proxy").empty() ? kLongestOutage : 0s);
  SignedCall{call.edge, call.node, call.playlists, call.respond,
             rendition, grant,     wait_until,     std::move(serve)}
      .look_up();
}

// An ended battle's copy hears of no take-down. Its last bridge is kept for as long as anything of it is.
void unless_withdrawn(Edge& edge, const Battle& battle, Layout layout,
                      const std::function<void(const Error&)>& fail,
                      const std::function<void(Index kept_from)>& next) {
  if (battle.phase != Phase::ended) return next(0);
  edge.fetch({battle.id, {kBridgeFocus, layout.size}}, battle.newest,
             [=](const Result<Edge::Fetched>& kept) { kept ? next(kept->kept_from) : fail(kept.error()); });
}

// A player's own cache would add a second to the age that a shared one has already given it.
HttpResponse media_playlist(const Battle& battle, const Playlist& playlist, TrackKind kind) {
  return {.content_type = kPlaylistType,
          .body = Bytes(playlist.text(battle, kind)),
          .cache_control = kForASecond};
}

void entry(const Call& call) {
  const Layout layout = parse_layout(call.arguments[1]);
  const std::string signature =
      sign_battle(call.keyring.keys(), call.battle_id(), call.claims ? call.claims->grant.host : "");
  call.with_battle(
      [&edge = call.edge, respond = call.respond, claims = call.claims, layout,
       signature](const BattlePtr& battle) {
        require_playable(*battle, layout);
        // The address is relative, so that it holds behind a proxy that adds a prefix.
        const Media& media = battle->spec.media;
        const h264::Rect bounds = h264::picture_bounds(layout.size);
        std::string text = fmt::format(
            "#EXTM3U\n#EXT-X-INDEPENDENT-SEGMENTS\n"
            "#EXT-X-MEDIA:TYPE=AUDIO,GROUP-ID=\"mix\",NAME=\"Hosts\",LANGUAGE=\"und\",DEFAULT=YES,AUTOSELECT="
            "YES,CHANNELS="
            "\"1\","
            "URI=\"{4}/{5}/sound.m3u8\"\n"
            "#EXT-X-STREAM-INF:BANDWIDTH={0},AVERAGE-BANDWIDTH={0},CODECS=\"avc1.640020,mp4a.40.2\","
            "RESOLUTION={1}x{2},"
            "FRAME-RATE={3}.000,CLOSED-CAPTIONS=NONE,AUDIO=\"mix\"\n{4}/{5}/live.m3u8\n",
            media.rung_bits_per_s[layout.rung()], bounds.width, bounds.height, media.fps, signature,
            to_string(layout));
        const auto serve = [=, &edge, body = Bytes(std::move(text))](bool listed) {
          if (!listed)
            return respond(HttpResponse::error({Code::unavailable, "the battle's stage does not answer"}));
          const auto fail = [respond](const Error& error) { respond(HttpResponse::error(error)); };
          unless_withdrawn(edge, *battle, layout, fail, [respond, body](Index /*kept_from*/) {
            respond({.content_type = kPlaylistType, .body = body});
          });
        };
        if (!claims) return serve(true);
        const Grant viewer = claims->as_viewer();
        edge.note_poll(battle->id, &viewer, serve);
      },
      Battles::offering(layout));
}

// Players also wait while a playlist stands still, so in a stall it is repeated if that is safe.
void stand_still(const SignedCall& call, const Battle& battle, TrackKind kind, const Error& error) {
  if (!is_transient(error.code)) return call.fail(error);
  if (call.edge.cut_off(battle.id)) {
    call.playlists.distrust(call.rendition);
    return call.fail({Code::unavailable, "this edge is cut off from the battle: use another"});
  }
  const Playlist* last = call.playlists.repeat(call.rendition, battle.spec.media);
  last != nullptr ? call.respond(media_playlist(battle, *last, kind)) : call.fail(error);
}

// A list that begins, with its battle or after a loss, waits until it is long enough. Whether or not the
// segment comes, the request then starts over.
void await_start(SignedCall call, Index needed) {
  call.again = call.awaited_start = true;
  call.edge.fetch(call.rendition, needed,
                  [call](const Result<Edge::Fetched>& /*fetched*/) { call.look_up(); });
}

template <TrackKind kKind>
void serve_playlist(const SignedCall& call, const BattlePtr& battle) {
  if (!call.again) call.edge.note_poll(battle->id);
  const auto extend = [call, battle](Index newest, bool ended, Index kept_from) {
    call.respond(media_playlist(
        *battle, call.playlists.extend(call.rendition, *battle, newest, ended, kept_from), kKind));
  };
  if (battle->phase == Phase::ended && battle->newest)
    return unless_withdrawn(
        call.edge, *battle, call.rendition.layout, [call](const Error& error) { call.fail(error); },
        [=](Index kept_from) { extend(*battle->newest, true, kept_from); });
  const auto reply = then<Edge::Fetched>(call.respond, [call, extend](const Edge::Fetched& fetched) {
    const CutHeader header = wire::decode<Segment>(fetched.segment.slice(1)).header;
    const Index needed = fetched.kept_from + Playlist::kFewest - 1;
    if (header.index < needed && !header.has(CutHeader::kLast) && !call.awaited_start)
      return await_start(call, needed);
    extend(header.index, header.has(CutHeader::kLast), fetched.kept_from);
  });
  const auto answer = [call, battle, reply](const Result<Edge::Fetched>& fetched) {
    fetched ? reply(fetched) : stand_still(call, *battle, kKind, fetched.error());
  };
  const bool cold = !call.again && !call.playlists.knows(call.rendition) && !call.edge.cut_off(battle->id);
  call.edge.fetch(call.rendition, std::nullopt, answer, cold ? Edge::kFetchWait : kRepeatAfter);
}

template <TrackKind kKind>
void playlist(const Call& call) {
  with_rendition(call, serve_playlist<kKind>);
}

void signed_init(const Call& call) {
  with_rendition(call, [](const SignedCall& asked, const BattlePtr& battle) {
    asked.respond({.content_type = "video/mp4",
                   .body = init_segment(*battle, asked.rendition.layout.size),
                   .cache_control = kImmutable});
  });
}

void signed_sound_init(const Call& call) {
  with_rendition(call, [](const SignedCall& asked, const BattlePtr& battle) {
    asked.respond(
        {.content_type = "audio/mp4", .body = sound_init_segment(*battle), .cache_control = kImmutable});
  });
}

template <TrackKind kKind>
void fragment(const Call& call) {
  const Index index = parse_whole("the index", call.arguments[3], 0, kMaxIndex);
  const std::string shown(call.request.header("If-None-Match"));
  const auto answer = [respond = call.respond, shown](const Edge::Fetched& fetched) {
    for (const Track& track : wire::decode<Segment>(fetched.segment.slice(1)).tracks) {
      if (track.kind != kKind) continue;
      const std::string tag = fmt::format("\"{:x}\"", hash64(track.data.view()));
      const bool held = shown.ends_with(tag);
      return respond(HttpResponse{.status = held ? 304U : 200U,
                                  .content_type = kKind == TrackKind::video ? "video/mp4" : "audio/mp4",
                                  .body = held ? Bytes() : track.data,
                                  .cache_control = kForASecond}
                         .with_header("ETag", tag));
    }
    throw Refusal(Code::not_found, "the segment has no such track");
  };
  with_rendition(call, [index, reply = then<Edge::Fetched>(call.respond, answer)](
                           const SignedCall& asked, const BattlePtr& /*battle*/) {
    asked.edge.fetch_for(
        asked.grant, asked.rendition, index, [asked, index, reply](const Result<Edge::Fetched>& fetched) {
          // Only a segment that is known to exist is worth a long wait.
          !fetched&& asked.playlists.lists(asked.rendition, index) ? asked.fail(fetched.error())
                                                                   : reply(fetched);
        });
  });
}

}  // namespace

std::span<const Route> hls_routes() {
  using boost::beast::http::verb;
  using enum TrackKind;
  static constexpr auto kRoutes = std::to_array<Route>({
      {verb::get, "/v1/battles/{battle}/hls/{signature}/{layout}/{index}.m4s", kPublic, fragment<video>},
      {verb::get, "/v1/battles/{battle}/hls/{signature}/{layout}/{index}.m4a", kPublic, fragment<sound>},
      {verb::get, "/v1/battles/{battle}/hls/{signature}/{layout}/live.m3u8", kPublic, playlist<video>},
      {verb::get, "/v1/battles/{battle}/hls/{signature}/{layout}/sound.m3u8", kPublic, playlist<sound>},
      {verb::get, "/v1/battles/{battle}/hls/{signature}/{layout}/init.mp4", kPublic, signed_init},
      {verb::get, "/v1/battles/{battle}/hls/{signature}/{layout}/sound.mp4", kPublic, signed_sound_init},
      {verb::get, "/v1/battles/{battle}/hls/{layout}.m3u8", kAnyone, entry, {"visit"}},
  });
  return kRoutes;
}

}  // namespace duelcast::api
