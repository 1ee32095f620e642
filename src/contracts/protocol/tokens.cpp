// The JWT libraries at hand refuse claims that other services put in, or compare signatures in variable time.
#include "contracts/protocol/tokens.h"

#include <absl/strings/escaping.h>
#include <absl/strings/numbers.h>
#include <absl/strings/str_split.h>

#include <algorithm>
#include <boost/json/parse.hpp>
#include <boost/locale/encoding_utf.hpp>

#include "base/crypto.h"
#include "base/hash.h"
#include "base/json_text.h"
#include "contracts/protocol/battle_json.h"
#include "contracts/protocol/json_reader.h"

namespace duelcast {
namespace {

// The year 2001 in milliseconds, and beyond the year 30,000 in seconds.
constexpr double kLatestExpiryS = 1e12;

void demand(bool holds, const char* problem) {
  if (!holds) throw Refusal(Code::unauthorized, problem);
}

// Which half of a UTF-16 surrogate pair the escape at this place is: 1, 2, or 0 for neither.
int surrogate_at(const std::string& json, size_t at) {
  uint32_t unit = 0;
  if (at + 6 > json.size() || json.compare(at, 2, "\\u") != 0 ||
      !absl::SimpleHexAtoi(json.substr(at + 2, 4), &unit))
    return 0;
  return unit < 0xd800 || unit > 0xdfff ? 0 : unit < 0xdc00 ? 1 : 2;
}

// A name that was cut short in JavaScript or Java can end in half an emoji, which the parser would refuse.
void replace_lone_surrogates(std::string& json) {
  for (size_t at = json.find('\\'); at != std::string::npos; at = json.find('\\', at + 2)) {
    const int half = surrogate_at(json, at);
    if (half == 1 && surrogate_at(json, at + 6) == 2) {
      at += 6;
    } else if (half != 0) {
      json.replace(at + 2, 4, "fffd");
    }
  }
}

// Null unless the part holds JSON.
boost::json::value decode(const std::string& part) {
  std::string json;
  if (!absl::WebSafeBase64Unescape(part, &json)) return {};
  replace_lone_surrogates(json);
  boost::json::parse_options options;
  options.allow_invalid_utf8 = true;
  boost::system::error_code unreadable;
  return boost::json::parse(json, unreadable, {}, options);
}

std::string signature_of(const TokenKey& key, const std::string& signed_part) {
  return absl::WebSafeBase64Escape(hmac_sha256(key.secret, signed_part));
}

uint64_t name_of_platform_key(std::string_view key) { return hash64(hmac_sha256(key, "the name of a key")); }
uint64_t name_of_token_key(std::string_view id) { return hash64(id); }

// Gives the claims, which are not parsed unless the signature is right, and the key's fingerprint.
std::pair<boost::json::value, uint64_t> verify(const Keys& keys, const std::string& token) {
  const std::vector<std::string> parts = absl::StrSplit(token, absl::MaxSplits('.', 3));
  boost::json::value decoded = parts.size() == 3 ? decode(parts[0]) : nullptr;
  if (!decoded.is_object() || token.find('\0') != std::string::npos)
    throw UnknownKey(name_of_platform_key(token), "the credential is neither a platform key nor a JWT");
  boost::json::object& header = decoded.get_object();
  demand(header["alg"] == "HS256", "the token must be signed with HS256");
  demand(!header.contains("crit"), "the token's crit header asks for an unknown extension");
  const auto key =
      std::ranges::find_if(keys.tokens, [&](const TokenKey& key) { return header["kid"] == key.id.c_str(); });
  if (key == keys.tokens.end()) {
    const boost::json::string* id = header["kid"].if_string();
    throw UnknownKey(name_of_token_key(id != nullptr ? id->c_str() : ""),
                     "the token's kid header names no known key");
  }
  const std::string unpadded = parts[2].substr(0, parts[2].find_last_not_of('=') + 1);
  demand(same_secret(signature_of(*key, parts[0] + "." + parts[1]), unpadded),
         "the token's signature is wrong");
  boost::json::value claims = decode(parts[1]);
  demand(claims.is_object(), "the token's claims are not a JSON object");
  return {std::move(claims), fingerprint(*key)};
}

// RFC 7519, section 4.1.3.
bool is_for_us(const boost::json::value* audience) {
  if (audience == nullptr || audience->is_null()) return true;
  const boost::json::value us = "duelcast";
  return audience->is_array() ? std::ranges::count(audience->get_array(), us) > 0 : *audience == us;
}

// Says whether the token is in date at every time within the bounds.
bool check_dates(const JsonReader& reader, TimeBounds now) {
  const auto seconds = [](WallMs time) { return static_cast<double>(time) / 1000; };
  const JsonReader expiry = reader.at("exp");
  if (expiry.number() <= seconds(now.earliest)) expiry.refuse("has passed, so it has expired");
  if (expiry.number() >= kLatestExpiryS) expiry.refuse("must be in seconds, not milliseconds");
  // The platform's clock may be a little ahead of the fleet's.
  const auto start = reader.find("nbf");
  const double start_s = start ? start->number() - 60 : 0;
  if (start_s > seconds(now.latest)) start->refuse("has not come");
  return expiry.number() > seconds(now.latest) && start_s <= seconds(now.earliest);
}

Claims read_claims(const JsonReader& reader) {
  const JsonReader expiry = reader.at("exp");
  Claims claims{.expires_s = static_cast<int64_t>(expiry.number())};
  claims.grant.expires = static_cast<WallMs>(expiry.number() * 1000);

  const JsonReader role = reader.at("role");
  if (role.text() == "host") {
    claims.role = TokenRole::host;
    claims.grant.host = reader.at("sub").text();
  } else if (role.text() == "spectator") {
    // A role and not a claim of its own, which earlier releases would skip and so let the token vote.
    claims.grant.only_watches = true;
  } else if (role.text() != "viewer") {
    role.refuse("must be spectator, viewer or host");
  }
  if (const auto battle = reader.find("battle")) claims.grant.battle = battle->parsed(parse_battle_id);
  if (const auto room = reader.find("room")) claims.grant.room = room->text();
  demand(claims.grant.battle || !claims.grant.room.empty(), "claims must name a battle or a room");
  return claims;
}

std::string battle_signature(const TokenKey& key, const BattleId& battle, std::string_view host) {
  const std::string whose = host.empty() ? "" : "-" + absl::WebSafeBase64Escape(std::string(host));
  // A JWT's signed part has no space, so neither signature can pass for the other.
  return absl::BytesToHexString(hmac_sha256(key.secret, "hls 1 " + to_string(battle) + whose).substr(0, 16)) +
         whose;
}

}  // namespace

std::vector<uint64_t> names_of(const Keys& keys) {
  std::vector<uint64_t> names;
  names.reserve(keys.platform.size() + keys.tokens.size());
  for (const std::string& key : keys.platform) names.push_back(name_of_platform_key(key));
  for (const TokenKey& key : keys.tokens) names.push_back(name_of_token_key(key.id));
  return names;
}

std::string sign_token(const TokenKey& key, const Claims& claims) {
  if (key.secret.empty()) throw Refusal(Code::malformed, "the signing key is empty");
  boost::json::object body{{"exp", claims.expires_s}};
  const auto add = [&](const char* name, const std::string& value) {
    if (boost::locale::conv::utf_to_utf<char>(value) != value) {
      throw Refusal(Code::malformed, std::string("a token's ") + name + " must be UTF-8");
    }
    if (!value.empty()) body[name] = value;
  };
  add("role", claims.role == TokenRole::host ? "host" : claims.grant.only_watches ? "spectator" : "viewer");
  add("battle", claims.grant.battle ? to_string(*claims.grant.battle) : "");
  add("room", claims.grant.room);
  add("sub", claims.grant.host);
  const boost::json::object header{{"alg", "HS256"}, {"kid", key.id}, {"typ", "JWT"}};
  const std::string signed_part =
      absl::WebSafeBase64Escape(json_text(header)) + "." + absl::WebSafeBase64Escape(json_text(body));
  return signed_part + "." + signature_of(key, signed_part);
}

Claims check_token(const Keys& keys, std::string_view token, TimeBounds now) {
  const auto [body, key] = verify(keys, std::string(token));
  demand(is_for_us(body.get_object().if_contains("aud")),
         "the token's aud must be \"duelcast\", list it, or be left out");
  try {
    const bool in_date = check_dates(JsonReader(body), now) || now.sure();
    Claims claims = read_claims(JsonReader(body));
    claims.grant.key = key;
    const auto* sub = body.get_object().if_contains("sub");
    if (sub != nullptr && !sub->is_null() && *sub != "") {
      claims.grant.sub = sub->is_string() ? std::string(sub->get_string()) : json_text(*sub);
      claims.grant.person = person_of(claims.grant.sub);
    }
    // Beside a `jti`, a `sub` may be shared by many viewers.
    if (!body.get_object().contains("jti")) claims.grant.subject = claims.grant.person;
    // Only the signed part counts, so that another spelling of the signature makes no other viewer.
    claims.grant.token = hash64(token.substr(0, token.find('.', token.find('.') + 1)));
    if (in_date) return claims;
  } catch (const Refusal& refusal) {
    throw Refusal(Code::unauthorized, std::string("the token's ") + refusal.what());
  }
  throw Refusal(Code::unavailable, "this node is not sure enough of the time to judge the token's dates");
}

bool is_platform_key(const Keys& keys, std::string_view credential) {
  return std::ranges::any_of(keys.platform,
                             [&](const auto& key) { return !key.empty() && same_secret(key, credential); });
}

uint64_t fingerprint(std::string_view platform_key) { return hash64(platform_key); }

uint64_t fingerprint(const TokenKey& key) { return hash64(key.secret, hash64(key.id)); }

std::string sign_battle(const Keys& keys, const BattleId& battle, std::string_view host) {
  if (keys.tokens.empty()) throw Refusal(Code::unsupported, "this edge has no token key to sign with");
  return battle_signature(keys.tokens.front(), battle, host);
}

bool is_battle_signature(const Keys& keys, const BattleId& battle, std::string_view signature) {
  return std::ranges::any_of(keys.tokens, [&](const TokenKey& key) {
    return same_secret(battle_signature(key, battle, host_of_signature(signature)), signature);
  });
}

std::string host_of_signature(std::string_view signature) {
  const size_t dash = signature.find('-');
  std::string host;
  const bool named = dash != std::string_view::npos &&
                     absl::WebSafeBase64Unescape(std::string(signature.substr(dash + 1)), &host);
  return named ? host : "";
}

}  // namespace duelcast
