#include "edge/api/call.h"

#include <absl/strings/ascii.h>
#include <absl/strings/match.h>
#include <absl/strings/numbers.h>
#include <fmt/format.h>

#include <boost/locale/encoding_utf.hpp>
#include <charconv>

#include "common/clocks/fleet_time.h"
#include "contracts/protocol/battle_json.h"
#include "contracts/protocol/request_body.h"

namespace duelcast::api {
namespace {

using boost::beast::http::verb;

// A pattern's segment is plain, or {NAME} with an optional suffix.
bool match(std::string_view pattern, std::span<const std::string> segments,
           std::vector<std::string>& arguments) {
  arguments.clear();
  for (const std::string& segment : segments) {
    if (pattern.empty()) return false;
    const std::string_view part = pattern.substr(1, pattern.find('/', 1) - 1);
    pattern.remove_prefix(1 + part.size());
    if (!part.starts_with('{')) {
      if (part != segment) return false;
      continue;
    }
    const std::string_view suffix = part.substr(part.find('}') + 1);
    if (segment.size() <= suffix.size() || !segment.ends_with(suffix)) return false;
    arguments.push_back(segment.substr(0, segment.size() - suffix.size()));
  }
  return pattern.empty();
}

const Route& find_route(Call& call) {
  const auto path = call.request.url.segments();
  const std::vector<std::string> segments(path.begin(), path.end());
  std::vector<std::string_view> other_methods;
  for (const Route& route : routes()) {
    if (!match(route.path, segments, call.arguments)) continue;
    if (route.method == call.request.method()) return route;
    other_methods.emplace_back(to_string(route.method));
  }
  // The proxy passes on the path of an edge that it does not know, and clients must try another.
  const Member& self = call.node.self();
  if (other_methods.empty() && segments.size() > 1 && segments[1] == "v1" &&
      self.url.ends_with('/' + self.name))
    throw Refusal(Code::unavailable, "the proxy has no edge at this path");
  if (other_methods.empty()) throw Refusal(Code::not_found, "no call has this address");
  throw Refusal(Code::unsupported, fmt::format("this address takes {}", fmt::join(other_methods, " or ")));
}

std::optional<std::string> find_credential(const HttpRequest& request) {
  constexpr absl::string_view kScheme = "Bearer ";
  const std::string given(request.header("Authorization"));
  if (absl::StartsWithIgnoreCase(given, kScheme)) {
    return std::string(absl::StripAsciiWhitespace(given.substr(kScheme.size())));
  }
  return request.query("token");
}

std::string credential_of(const HttpRequest& request) {
  if (auto credential = find_credential(request)) return std::move(*credential);
  throw Refusal(Code::unauthorized,
                "send a key or a token, as \"Authorization: Bearer ...\" or as ?token=...");
}

void check_caller(Call& call, uint8_t allowed) {
  const std::string credential = credential_of(call.request);
  if (!is_platform_key(call.keyring.keys(), credential)) call.claims = call.keyring.check(credential);
  if (const auto time = call.from_platform() ? call.request.header("Duelcast-Timestamp") : ""; !time.empty())
    call.edge.time().hear_platform(1000 *
                                   parse_whole("Duelcast-Timestamp", time, 1'000'000'000, 99'999'999'999));
  const Callers caller = call.from_platform()                   ? kPlatform
                         : call.claims->role == TokenRole::host ? kHost
                                                                : kViewer;
  if ((allowed & caller) != 0) return;
  std::vector<std::string_view> needs;
  if ((allowed & kPlatform) != 0) needs.emplace_back("the platform's key");
  if ((allowed & kViewer) != 0) needs.emplace_back("a viewer's token");
  if ((allowed & kHost) != 0) needs.emplace_back("a host's token");
  throw Refusal(Code::forbidden, fmt::format("this call needs {}", fmt::join(needs, " or ")));
}

// Players and caches add keys of their own to what they fetch. Elsewhere an unknown key is a mistake.
void check_query(const HttpRequest& request, const Route& route) {
  if (route.method == verb::get && route.callers != kPlatform) return;
  for (const auto& parameter : request.url.params()) {
    const std::string& key = parameter.key;
    if (key.empty() || key == "token" || std::ranges::count(route.query, key) > 0) continue;
    throw Refusal(Code::malformed, fmt::format("this call's query takes no \"{}\"", key.substr(0, 20)));
  }
}

// Devices can share a `sub`, and even a token. So one that means to sign off says which it is.
void read_visit(Call& call, const Route& route) {
  if (call.from_platform() || std::ranges::count(route.query, "visit") == 0) return;
  const std::optional<std::string> visit = call.request.query("visit");
  if (!visit) return;
  // The roster drops the lowest bit of a visit over HTTP.
  if (constexpr std::string_view kOfSocket = "socket-"; visit->starts_with(kOfSocket)) {
    if (uint64_t number = 0;
        absl::SimpleAtoi(visit->substr(kOfSocket.size()), &number) && number != 0 && number >> 56U == 0) {
      call.claims->grant.visit = number << 1U;
      return;
    }
  }
  if (visit->size() < 16 || visit->size() > 64)
    throw Refusal(Code::malformed, "visit must be a random text of 16 to 64 characters, such as a UUID");
  call.claims->grant.visit = hash64(*visit, call.claims->grant.person);
}

// Players add headers of their own, such as CMCD. The star never covers Authorization, nor any in old
// browsers.
HttpResponse preflight() {
  return {.status = 204,
          .headers =
              "Access-Control-Allow-Methods: GET, POST, PUT, DELETE\r\n"
              "Access-Control-Allow-Headers: Content-Type, If-Match, Range, Authorization, *\r\n"
              "Access-Control-Max-Age: 86400\r\n"};
}

}  // namespace

bool shows_platform_key(const HttpRequest& request, const Keys& keys) {
  return is_platform_key(keys, find_credential(request).value_or(""));
}

std::string Call::credential() const { return credential_of(request); }

boost::json::value Call::body() const {
  const std::string& text = request.message.body();
  if (text.empty()) return boost::json::object();
  boost::json::value body = parse_json(text);
  // PHP writes no keys so.
  if (body.is_array() && body.get_array().empty()) return boost::json::object();
  check_unambiguous(text, body);
  return body;
}

void Call::with_battle(std::function<void(const BattlePtr&)> next, Battles::Test test) const {
  edge.battle(battle_id(), claims ? &claims->grant : nullptr, std::move(test),
              then<BattlePtr>(respond, std::move(next)));
}

void Call::if_allowed(std::function<void()> next) const {
  if (from_platform() || (claims->role == TokenRole::viewer && claims->grant.battle == battle_id()))
    return next();
  with_battle([next = std::move(next)](const BattlePtr& /*battle*/) { next(); });
}

uint64_t parse_whole(std::string_view what, std::string_view text, uint64_t least, uint64_t most) {
  uint64_t number = 0;
  const auto [end, error] = std::from_chars(text.begin(), text.end(), number);
  if (error != std::errc() || end != text.end() || number < least || number > most) {
    throw Refusal(Code::malformed, fmt::format("{} must be a whole number from {} to {}", what, least, most));
  }
  return number;
}

const std::vector<Route>& routes() {
  static const std::vector<Route> all = [] {
    std::vector<Route> joined;
    for (const auto group : {socket_routes(), segment_routes(), hls_routes(), vote_routes(), gift_routes(),
                             record_routes(), device_routes(), hosts_call_routes(), battle_routes()}) {
      joined.insert(joined.end(), group.begin(), group.end());
    }
    return joined;
  }();
  return all;
}

void dispatch(Call call) {
  const HttpRequest& request = call.request;
  if (request.method() == verb::options) return call.respond(preflight());
  if (request.method() == verb::get && (request.url.encoded_path().starts_with("/player") ||
                                        request.url.encoded_path().starts_with("/host"))) {
    request.need_room();
    return call.respond(player_file(request));
  }
  const Route& route = find_route(call);
  if (route.if_full == IfFull::refused) request.need_room();
  try {
    if (route.callers != kPublic) check_caller(call, route.callers);
  } catch (const UnknownKey& key) {
    return call.keyring.inquiry().judge(
        key, [respond = call.respond](const Error& refusal) { respond(HttpResponse::error(refusal)); });
  }
  check_query(request, route);
  read_visit(call, route);
  for (const std::string& argument : call.arguments) {
    if (boost::locale::conv::utf_to_utf<char>(argument) != argument) {
      throw Refusal(Code::malformed, "the address must be percent-encoded UTF-8");
    }
  }
  route.handle(call);
}

}  // namespace duelcast::api
