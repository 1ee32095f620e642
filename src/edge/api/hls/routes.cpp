// A viewer's token opens a short playlist. That points to addresses signed for the battle, which are the same
// for every viewer and so can be cached. A host gets addresses of its own.
#include <fmt/format.h>

#include "contracts/model/segment.h"
#include "edge/api/call.h"
#include "edge/api/hls/joined_mp4.h"
#include "edge/api/hls/state.h"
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

Error too_short() { return {Code::unavailable, "the playlist is too short to be played yet"}; }

Rendition signed_rendition(const Call& call) {
  const BattleId id = call.battle_id();
  if (!is_battle_signature(call.keyring.keys(), id, call.arguments[1])) {
    throw Refusal(Code::forbidden, "the signature does not open this battle");
  }
  return {id, parse_layout(call.arguments[2])};
}

void require_playable(const Battle& battle, bool offered) {
  require_h264(battle);
  if (battle.taken_down) throw Refusal(Code::taken_down, "the battle was taken down");
  if (!offered) throw Refusal(Code::unknown_layout, "the battle does not offer this layout");
}

// A request at a signed address. Players give up at an error but wait for an answer, so through an outage it
// is tried again.
struct SignedCall {
  using Serve = std::function<void(const SignedCall&, const BattlePtr&)>;

  Listing listing() const { return {rendition, carries}; }

  void look_up() const {
    edge.battle(rendition.battle, &grant, Battles::offering(rendition.layout),
                [*this](const Result<BattlePtr>& found) {
                  if (!found) return fail(found.error());
                  then<BattlePtr>(respond, [this](const BattlePtr& battle) {
                    require_playable(*battle, offers(*battle, rendition.layout));
                    serve(*this, battle);
                  })(found);
                });
  }

  void fail(const Error& error) const {
    const bool outage = error.code == Code::unavailable || error.code == Code::timeout;
    const bool crowded_out = error.code == Code::overloaded && hls.playlists.may_wait_for_room(listing());
    if (!(outage || crowded_out) || node.now() >= wait_until || hls.playlists.draining())
      return respond(HttpResponse::error(error));
    SignedCall next = *this;
    next.again = true;
    hls.playlists.try_again([next] { next.look_up(); });
  }

  Edge& edge;
  Node& node;
  HlsState& hls;
  Respond respond;
  Rendition rendition;
  Carries carries;
  Grant grant;
  Time wait_until;
  Serve serve;
  bool again = false;
  bool awaited_start = false;
};

// Goes on with the battle, if the address is signed and names something that can be played.
void with_rendition(const Call& call, Carries carries, SignedCall::Serve serve) {
  const Rendition rendition = signed_rendition(call);
  const Grant grant{.battle = rendition.battle, .host = host_of_signature(call.arguments[1])};
  // A proxy says so if it has other edges to ask first.
  const Time wait_until =
      call.node.now() + (call.request.header("Duelcast-Proxy").empty() ? kLongestOutage : 0s);
  SignedCall{call.edge, call.node, call.hls,   call.respond,    rendition,
             carries,   grant,     wait_until, std::move(serve)}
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
void give_playlist(const SignedCall& call, const Battle& battle, const Playlist& playlist) {
  call.respond({.content_type = kPlaylistType,
                .body = Bytes(playlist.text(battle, call.carries)),
                .cache_control = kForASecond});
}

void entry(const Call& call) {
  const Variants variants = Variants::parse(call.arguments[1]);
  const std::string signature =
      sign_battle(call.keyring.keys(), call.battle_id(), call.claims ? call.claims->grant.host : "");
  call.with_battle(
      [&edge = call.edge, &players = call.hls.players, respond = call.respond, claims = call.claims, variants,
       signature](const BattlePtr& battle) {
        const std::vector<Layout> layouts = variants.offered(*battle);
        require_playable(*battle, !layouts.empty());
        const bool may_vote = claims && !claims->as_viewer().only_watches;
        const auto serve = [=, &edge, layout = layouts.front(),
                            body = Bytes(variants.text(*battle, signature))](bool listed) {
          if (!listed)
            return respond(HttpResponse::error({Code::unavailable, "the battle's stage does not answer"}));
          const auto fail = [respond](const Error& error) { respond(HttpResponse::error(error)); };
          const auto give = [respond, body](Index /*kept_from*/) {
            respond({.content_type = kPlaylistType, .body = body});
          };
          // The close counts no voter who comes after it, so none may get a list that stands still before
          // zero.
          const Battle* copy = edge.copy_of(battle->id);
          if (!may_vote || copy == nullptr || copy->phase == Phase::voting || battle->phase == Phase::ended)
            return unless_withdrawn(edge, *battle, layout, fail, give);
          edge.fetch({battle->id, layout}, std::nullopt,
                     [=](const Result<Edge::Fetched>& live) { live ? give(0) : fail(live.error()); });
        };
        if (!claims) return serve(true);
        const Grant viewer = claims->as_viewer();
        players.note_opening(battle->id, viewer.person != 0 ? viewer.person : viewer.token, variants);
        edge.note_poll(battle->id, &viewer, serve);
      },
      [variants](const Battle& battle) { return !variants.offered(battle).empty(); });
}

// Some players fail for good at an error, so one that steps up to a size with no room is led to the next
// smaller. All sizes share one timeline.
bool lead_down(const SignedCall& call, const Battle& battle) {
  if (call.carries == Carries::sound || call.hls.playlists.is_current(call.listing())) return false;
  for (Layout layout = call.rendition.layout; layout.rung() > 0;) {
    --layout.size;
    if (!offers(battle, layout)) continue;
    const char* list = call.carries == Carries::bundles ? "av" : "live";
    call.respond(HttpResponse{.status = 302}.with_header(
        "Location", fmt::format("../{}/{}.m3u8", to_string(layout), list)));
    return true;
  }
  return false;
}

// Players also wait while a playlist stands still, so in a stall it is repeated if that is safe.
void stand_still(const SignedCall& call, const Battle& battle, const Error& error) {
  if (!is_transient(error.code)) return call.fail(error);
  call.edge.note_stall(battle.id);
  if (call.edge.cut_off(battle.id)) {
    call.hls.playlists.distrust(call.listing());
    return call.fail({Code::unavailable, "this edge is cut off from the battle: use another"});
  }
  if (error.code == Code::overloaded && lead_down(call, battle)) return;
  const Playlist* last = call.hls.playlists.repeat(call.listing());
  last != nullptr ? give_playlist(call, battle, *last) : call.fail(error);
}

// A list that begins, with its battle or after a loss, waits until it is long enough. Whether or not the
// segment comes, the request then starts over. A proxy would take a long wait for a hung edge.
void await_start(SignedCall call, Index needed, Duration due_in) {
  if (due_in > kRepeatAfter && call.node.now() >= call.wait_until) return call.fail(too_short());
  call.again = call.awaited_start = true;
  call.edge.fetch(
      call.rendition, needed, [call](const Result<Edge::Fetched>& /*fetched*/) { call.look_up(); },
      due_in + Edge::kFetchWait);
}

void serve_playlist(const SignedCall& call, const BattlePtr& battle) {
  if (!call.again) call.edge.note_poll(battle->id);
  const auto extend = [call, battle](Index newest, bool ended, Index kept_from) {
    const Playlist* playlist = call.hls.playlists.extend(call.listing(), *battle, newest, ended, kept_from);
    playlist != nullptr ? give_playlist(call, *battle, *playlist) : call.fail(too_short());
  };
  if (battle->phase == Phase::ended && battle->newest)
    return unless_withdrawn(
        call.edge, *battle, call.rendition.layout, [call](const Error& error) { call.fail(error); },
        [=](Index kept_from) { extend(*battle->newest, true, kept_from); });
  const auto reply = then<Edge::Fetched>(call.respond, [call, battle, extend](const Edge::Fetched& fetched) {
    call.edge.count_players(call.rendition, call.hls.players.note_poll(call.rendition));
    const Media& media = battle->spec.media;
    const CutHeader header = wire::decode<Segment>(fetched.segment.slice(1)).header;
    const Index needed = call.listing().long_enough_at(*battle, fetched.kept_from);
    if (header.index < needed && !header.has(CutHeader::kLast) && !call.awaited_start)
      return await_start(call, needed, media.segment() * (needed - header.index));
    extend(header.index, header.has(CutHeader::kLast), fetched.kept_from);
  });
  const auto answer = [call, battle, reply](const Result<Edge::Fetched>& fetched) {
    fetched ? reply(fetched) : stand_still(call, *battle, fetched.error());
  };
  const bool cold =
      !call.again && !call.hls.playlists.is_current(call.listing()) && !call.edge.cut_off(battle->id);
  call.edge.fetch(call.rendition, std::nullopt, answer, cold ? Edge::kFetchWait : kRepeatAfter);
}

template <Carries kCarries>
void playlist(const Call& call) {
  with_rendition(call, kCarries, serve_playlist);
}

const char* mp4_type(Carries carries) { return carries == Carries::sound ? "audio/mp4" : "video/mp4"; }

Bytes init_of(const Battle& battle, Size size, Carries carries) {
  if (carries == Carries::sound) return sound_init_segment(battle);
  const Bytes video = init_segment(battle, size);
  return carries == Carries::video ? video
                                   : Bytes(join_inits(video.view(), sound_init_segment(battle).view()));
}

template <Carries kCarries>
void signed_init(const Call& call) {
  with_rendition(call, kCarries, [](const SignedCall& asked, const BattlePtr& battle) {
    asked.respond({.content_type = mp4_type(kCarries),
                   .body = init_of(*battle, asked.rendition.layout.size, kCarries),
                   .cache_control = kImmutable});
  });
}

void fetch_piece(const SignedCall& call, const Battle& battle, Index number, const Reply<Tagged>& reply) {
  if (call.carries == Carries::bundles)
    return call.hls.bundles.fetch(call.grant, call.rendition, battle, number, reply);
  const TrackKind kind = call.carries == Carries::video ? TrackKind::video : TrackKind::sound;
  const auto take = then<Edge::Fetched>(
      call.respond, [reply, kind](const Edge::Fetched& fetched) { reply(Tagged(track_of(fetched, kind))); });
  call.edge.fetch_for(call.grant, call.rendition, number,
                      [reply, take](const Result<Edge::Fetched>& fetched) {
                        fetched ? take(fetched) : reply(fetched.error());
                      });
}

template <Carries kCarries>
void piece(const Call& call) {
  const Index number = parse_whole("the index", call.arguments[3], 0, kMaxIndex);
  const std::string shown(call.request.header("If-None-Match"));
  const bool sends_video =
      kCarries != Carries::sound && call.request.message.method() == boost::beast::http::verb::get;
  with_rendition(call, kCarries, [=](const SignedCall& asked, const BattlePtr& battle) {
    const Duration length = battle->spec.media.segment() * asked.listing().step(*battle);
    fetch_piece(asked, *battle, number, [=](const Result<Tagged>& found) {
      // Only a piece that is known to exist is worth a long wait.
      if (!found) {
        return asked.hls.playlists.lists(asked.listing(), number)
                   ? asked.fail(found.error())
                   : asked.respond(HttpResponse::error(found.error()));
      }
      const bool held = shown.ends_with(found->tag);
      if (sends_video && !held) asked.hls.players.note_sent(asked.rendition, length);
      asked.respond(HttpResponse{.status = held ? 304U : 200U,
                                 .content_type = mp4_type(kCarries),
                                 .body = held ? Bytes() : found->bytes,
                                 .cache_control = kForASecond}
                        .with_header("ETag", found->tag));
    });
  });
}

}  // namespace

std::span<const Route> hls_routes() {
  using boost::beast::http::verb;
  using enum Carries;
  static constexpr auto kRoutes = std::to_array<Route>({
      {verb::get, "/v1/battles/{battle}/hls/{signature}/{layout}/av/{index}.m4s", kPublic, piece<bundles>},
      {verb::get, "/v1/battles/{battle}/hls/{signature}/{layout}/av.m3u8", kPublic, playlist<bundles>},
      {verb::get, "/v1/battles/{battle}/hls/{signature}/{layout}/av.mp4", kPublic, signed_init<bundles>},
      {verb::get, "/v1/battles/{battle}/hls/{signature}/{layout}/{index}.m4s", kPublic, piece<video>},
      {verb::get, "/v1/battles/{battle}/hls/{signature}/{layout}/{index}.m4a", kPublic, piece<sound>},
      {verb::get, "/v1/battles/{battle}/hls/{signature}/{layout}/live.m3u8", kPublic, playlist<video>},
      {verb::get, "/v1/battles/{battle}/hls/{signature}/{layout}/sound.m3u8", kPublic, playlist<sound>},
      {verb::get, "/v1/battles/{battle}/hls/{signature}/{layout}/init.mp4", kPublic, signed_init<video>},
      {verb::get, "/v1/battles/{battle}/hls/{signature}/{layout}/sound.mp4", kPublic, signed_init<sound>},
      {verb::get, "/v1/battles/{battle}/hls/{layout}.m3u8", kAnyone, entry, {"visit"}},
  });
  return kRoutes;
}

}  // namespace duelcast::api
