// The three WebSockets.
#include "edge/api/call.h"
#include "runtime/http/web_socket.h"

namespace duelcast::api {
namespace {

// At a full edge, viewers' sockets leave so many of the extra places free, and the platform's so many.
constexpr size_t kKeptFromViewers = kExtraPlaces / 2;
constexpr size_t kKeptForRequests = kExtraPlaces / 4;

void upgrade(const Call& call, http::Pings pings, http::OpenSession open_session) {
  call.respond(upgrade_to_web_socket(call.request, call.files, std::move(open_session), pings));
}

void watch(const Call& call) {
  const Grant grant = call.claims->as_viewer();
  call.request.need_room(grant.only_watches ? kExtraPlaces : kKeptFromViewers);
  const auto stay = call.request.extra_places ? Edge::Stay::to_vote : Edge::Stay::to_watch;
  upgrade(call, http::Pings::no,
          [&edge = call.edge, &limits = call.limits, &keys = call.keyring, grant, stay](Socket& socket) {
            const auto recount = [&limits, &socket](uint64_t present, uint64_t watching) {
              limits.recount(socket, {present, watching});
            };
            return limits.count_socket(grant.token, socket,
                                       edge.open_viewer(socket, grant, &keys, recount, stay));
          });
}

void feed(const Call& call) {
  upgrade(call, http::Pings::yes,
          [&edge = call.edge, &limits = call.limits, &keys = call.keyring,
           grant = call.claims->grant](Socket& socket) {
            return limits.count_socket(grant.token, socket,
                                       keys.tie(grant.key, socket, edge.open_host(socket, grant)));
          });
}

void bulk(const Call& call) {
  call.request.need_room(kKeptForRequests);
  upgrade(call, http::Pings::yes,
          [&edge = call.edge, &keys = call.keyring, key = fingerprint(call.credential())](Socket& socket) {
            return keys.tie(key, socket, edge.open_bulk(socket));
          });
}

}  // namespace

std::span<const Route> socket_routes() {
  using boost::beast::http::verb;
  static constexpr auto kRoutes = std::to_array<Route>({
      {verb::get, "/v1/watch", kViewer | kHost, watch, {}, IfFull::served},
      {verb::get, "/v1/feed", kHost, feed},
      {verb::get, "/v1/votes", kPlatform, bulk, {}, IfFull::served},
  });
  return kRoutes;
}

}  // namespace duelcast::api
