// libjwt rather than cpp-jwt, which compares signatures in variable time.
#include "contracts/protocol/tokens.h"

#include <absl/strings/escaping.h>
#include <jwt.h>

#include <algorithm>

#include "base/crypto.h"
#include "base/hash.h"
#include "contracts/protocol/battle_json.h"
#include "contracts/protocol/json_reader.h"

namespace duelcast {
namespace {

using Jwt = std::unique_ptr<jwt_t, decltype(&jwt_free)>;
using OwnedText = std::unique_ptr<char, decltype(&std::free)>;

const unsigned char* bytes_of(std::string_view text) {
  return reinterpret_cast<const unsigned char*>(text.data());
}

void demand(bool holds, const char* problem) {
  if (!holds) throw Refusal(Code::unauthorized, problem);
}

// With no secret, the signature is not checked.
Jwt decode(const std::string& token, std::string_view secret) {
  jwt_t* decoded = nullptr;
  jwt_decode(&decoded, token.c_str(), bytes_of(secret), static_cast<int>(secret.size()));
  return {decoded, jwt_free};
}

std::string text(const char* value) { return value != nullptr ? value : ""; }

Jwt verify(const Keys& keys, const std::string& token) {
  const Jwt unchecked = decode(token, {});
  demand(unchecked && token.find('\0') == std::string::npos,
         "the credential is neither a platform key nor a JWT");
  demand(text(jwt_get_header(unchecked.get(), "alg")) == "HS256", "the token must be signed with HS256");
  const auto key =
      std::ranges::find(keys.tokens, text(jwt_get_header(unchecked.get(), "kid")), &TokenKey::id);
  demand(key != keys.tokens.end(), "the token's kid header names no known key");
  Jwt checked = decode(token, key->secret);
  demand(checked && jwt_get_alg(checked.get()) == JWT_ALG_HS256, "the token's signature is wrong");
  return checked;
}

Claims read_claims(const JsonReader& reader, double now_s) {
  const JsonReader expiry = reader.at("exp");
  if (expiry.number() <= now_s) expiry.refuse("has passed, so it has expired");
  // The platform's clock may be a little ahead of this one.
  if (const auto start = reader.find("nbf"); start && start->number() > now_s + 60)
    start->refuse("has not come");
  Claims claims{.expires_s = static_cast<int64_t>(std::min(expiry.number(), 1e18))};

  const JsonReader role = reader.at("role");
  if (role.text() == "host") {
    claims.role = TokenRole::host;
    claims.grant.host = reader.at("sub").text();
  } else if (role.text() != "viewer") {
    role.refuse("must be viewer or host");
  }
  if (const auto battle = reader.find("battle")) claims.grant.battle = battle->parsed(parse_battle_id);
  if (const auto room = reader.find("room")) claims.grant.room = room->text();
  demand(claims.grant.battle || !claims.grant.room.empty(), "claims must name a battle or a room");
  return claims;
}

std::string battle_signature(const TokenKey& key, const BattleId& battle) {
  // A JWT's signed part has no space, so neither signature can pass for the other.
  return absl::BytesToHexString(hmac_sha256(key.secret, "hls 1 " + to_string(battle)).substr(0, 16));
}

}  // namespace

std::string sign_token(const TokenKey& key, const Claims& claims) {
  jwt_t* token = nullptr;
  invariant(jwt_new(&token) == 0, "there is memory for a token");
  const Jwt owner(token, jwt_free);
  if (jwt_set_alg(token, JWT_ALG_HS256, bytes_of(key.secret), static_cast<int>(key.secret.size())) != 0) {
    throw Refusal(Code::malformed, "the signing key is empty");
  }
  const auto add = [&](const char* name, const std::string& value) {
    if (!value.empty() && jwt_add_grant(token, name, value.c_str()) != 0) {
      throw Refusal(Code::malformed, std::string("a token's ") + name + " must be UTF-8");
    }
  };
  jwt_add_header(token, "kid", key.id.c_str());
  jwt_add_grant_int(token, "exp", claims.expires_s);
  add("role", claims.role == TokenRole::host ? "host" : "viewer");
  add("battle", claims.grant.battle ? to_string(*claims.grant.battle) : "");
  add("room", claims.grant.room);
  add("sub", claims.grant.host);
  const OwnedText encoded(jwt_encode_str(token), std::free);
  invariant(encoded != nullptr, "there is memory for a token");
  return encoded.get();
}

Claims check_token(const Keys& keys, std::string_view token, WallMs now) {
  const Jwt checked = verify(keys, std::string(token));
  // libjwt's own getters read a claim of the wrong type as absent, which could widen a token.
  const OwnedText text(jwt_get_grants_json(checked.get(), nullptr), std::free);
  invariant(text != nullptr, "there is memory for a token");
  try {
    Claims claims = read_claims(JsonReader(parse_json(text.get())), static_cast<double>(now) / 1000);
    // Only the signed part counts, so that another spelling of the signature makes no other viewer.
    claims.grant.token = hash64(token.substr(0, token.find('.', token.find('.') + 1)));
    return claims;
  } catch (const Refusal& refusal) {
    throw Refusal(Code::unauthorized, std::string("the token's ") + refusal.what());
  }
}

bool is_platform_key(const Keys& keys, std::string_view credential) {
  return std::ranges::any_of(keys.platform,
                             [&](const auto& key) { return !key.empty() && same_secret(key, credential); });
}

std::string sign_battle(const Keys& keys, const BattleId& battle) {
  if (keys.tokens.empty()) throw Refusal(Code::unsupported, "this edge has no token key to sign with");
  return battle_signature(keys.tokens.front(), battle);
}

bool is_battle_signature(const Keys& keys, const BattleId& battle, std::string_view signature) {
  return std::ranges::any_of(keys.tokens, [&](const TokenKey& key) {
    return same_secret(battle_signature(key, battle), signature);
  });
}

}  // namespace duelcast
