// The three WebSockets.
#include "edge/api/call.h"
#include "edge/api/wrapped_session.h"
#include "runtime/http/web_socket.h"

namespace duelcast::api {
namespace {

// Of a full edge's extra places, sockets leave so many free. Viewers' may hold so many, and so may the
// platform's, so neither kind shuts out the other.
constexpr size_t kKeptForRequests = kExtraPlaces / 4;
constexpr size_t kMostOfAKind = kExtraPlaces / 2;

// A bulk socket's session, with its mark if it has an extra place.
class Marked final : public WrappedSession {
 public:
  Marked(std::shared_ptr<void> mark, std::unique_ptr<Session> session)
      : WrappedSession(std::move(session)), mark_(std::move(mark)) {}

 private:
  std::shared_ptr<void> mark_;
};

bool has_place_for_socket(const Call& call) {
  const size_t held = kExtraPlaces - call.request.extra_places.value_or(kExtraPlaces);
  // A bulk socket keeps its mark once the edge has had room for it.
  const size_t by_platform =
      std::min(held - std::min(held, call.limits.extra_viewer_sockets()), call.limits.extra_bulk_sockets());
  const size_t by_its_kind = call.from_platform() ? by_platform : held - by_platform;
  return by_its_kind < kMostOfAKind && held < kExtraPlaces - kKeptForRequests;
}

void upgrade(const Call& call, http::Pings pings, http::OpenSession open_session,
             std::shared_ptr<http::Place> place = nullptr) {
  call.respond(
      upgrade_to_web_socket(call.request, call.files, std::move(open_session), pings, std::move(place)));
}

void watch(const Call& call) {
  const Grant grant = call.claims->as_viewer();
  const auto frees_a_place = [&] {
    return http::is_handshake(call.request) && call.limits.free_place_for(grant.token);
  };
  if (grant.only_watches || !(has_place_for_socket(call) || frees_a_place())) call.request.need_room();
  const auto stay = call.request.extra_places ? Edge::Stay::to_vote : Edge::Stay::to_watch;
  upgrade(
      call, http::Pings::no,
      [&edge = call.edge, &limits = call.limits, &keys = call.keyring, grant, stay](Socket& socket) {
        const auto recount = [&limits, &socket](uint64_t present, uint64_t watching) {
          limits.recount(socket, {present, watching});
        };
        return limits.count_socket(grant.token, socket,
                                   edge.open_viewer(socket, grant, &keys, recount, stay));
      },
      call.request.extra_places ? call.limits.take_place(grant.token) : nullptr);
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
  if (!has_place_for_socket(call)) call.request.need_room();
  const auto mark = call.request.extra_places ? call.limits.extra_bulk_mark() : nullptr;
  upgrade(
      call, http::Pings::yes,
      [&edge = call.edge, &keys = call.keyring, key = fingerprint(call.credential()), mark](Socket& socket) {
        return keys.tie(key, socket, std::make_unique<Marked>(mark, edge.open_bulk(socket)));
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
