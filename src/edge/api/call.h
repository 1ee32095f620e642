// The calls of docs/protocol.md. Each responds, now or later, or throws Refusal.
#pragma once

#include <span>

#include "edge/api/keyring.h"
#include "edge/api/token_limits.h"
#include "edge/edge.h"
#include "runtime/http/frame_files.h"
#include "runtime/http/http_server.h"

namespace duelcast::api {

struct HlsState;

// Valid until the handler returns. What waits for the edge keeps `edge`, `node` and `hls`, and copies
// the rest.
struct Call {
  BattleId battle_id() const { return parse_battle_id(arguments.at(0)); }
  // An empty body, or [], reads as {}.
  boost::json::value body() const;
  bool from_platform() const { return !claims; }
  std::string credential() const;

  // Goes on with the edge's copy of the battle, if the caller may see it. If the copy fails `test`, the
  // stage has confirmed that.
  void with_battle(std::function<void(const BattlePtr&)> next, Battles::Test test = {}) const;
  // The same check, which reads the battle only for a room's token or a host's.
  void if_allowed(std::function<void()> next) const;

  Edge& edge;
  Node& node;
  Keyring& keyring;
  http::FrameFiles& files;
  TokenLimits& limits;
  HlsState& hls;
  const HttpRequest& request;
  const Respond& respond;
  // What the route's {NAME} segments matched.
  std::vector<std::string> arguments;
  // Empty for the platform, and on routes that take no credential.
  std::optional<Claims> claims;
};

// A reply that passes its value to `next`. An error, or a Refusal from `next`, becomes the response.
template <class T, class Next>
Reply<T> then(const Respond& respond, Next next) {
  return [respond, next = std::move(next)](const Result<T>& result) {
    if (!result) return respond(HttpResponse::error(result.error()));
    try {
      next(*result);
    } catch (const Refusal& refusal) {
      respond(HttpResponse::error(refusal.error()));
    }
  };
}

// Throws Refusal(malformed), naming `what`.
uint64_t parse_whole(std::string_view what, std::string_view text, uint64_t least, uint64_t most);
// Far beyond any battle, and small enough that no timestamp overflows.
inline constexpr Index kMaxIndex = 1ULL << 40U;

// Who may make a call, one bit each.
enum Callers : uint8_t { kPublic = 0, kPlatform = 1, kViewer = 2, kHost = 4, kAnyone = 7 };

// What a call gets at an edge that has reached its limit of connections. No close would know of a first vote
// that was refused there, so all that voting needs is served.
enum class IfFull : uint8_t { refused, served };

struct Route {
  boost::beast::http::verb method;
  // As in docs/openapi.json.
  std::string_view path;
  uint8_t callers;
  void (*handle)(const Call&);
  // The keys of its query, besides `token`, if it is checked for others.
  std::array<std::string_view, 4> query{};
  IfFull if_full = IfFull::refused;
};

std::span<const Route> battle_routes();
std::span<const Route> vote_routes();
std::span<const Route> gift_routes();
std::span<const Route> record_routes();
std::span<const Route> device_routes();
std::span<const Route> hosts_call_routes();
std::span<const Route> segment_routes();
std::span<const Route> hls_routes();
std::span<const Route> socket_routes();
// All of the above.
const std::vector<Route>& routes();

bool shows_platform_key(const HttpRequest& request, const Keys& keys);
// Finds the route, checks the credential and makes the call.
void dispatch(Call call);

// The web player's file for a path that starts with /player.
HttpResponse player_file(const HttpRequest& request);

}  // namespace duelcast::api
