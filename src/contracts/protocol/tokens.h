// The credentials of docs/protocol.md. No error message repeats one.
#pragma once

#include "base/error.h"
#include "contracts/model/grant.h"
#include "contracts/model/time_bounds.h"

namespace duelcast {

struct TokenKey {
  // The token's `kid` header.
  std::string id;
  std::string secret;
};

// Every listed key is accepted, so rotating is adding the new one and later removing the old.
struct Keys {
  std::vector<std::string> platform;
  // The first one signs.
  std::vector<TokenKey> tokens;
};

// What nodes call each key among themselves. A name gives no secret away.
std::vector<uint64_t> names_of(const Keys& keys);

// The refusal of a credential that a newer fleet file may have the key for.
class UnknownKey : public Refusal {
 public:
  UnknownKey(uint64_t name, const std::string& message) : Refusal(Code::unauthorized, message), name_(name) {}
  // See names_of.
  uint64_t name() const { return name_; }

 private:
  uint64_t name_;
};

enum class TokenRole : uint8_t { viewer, host };

struct Claims {
  TokenRole role = TokenRole::viewer;
  Grant grant;
  // Seconds since 1970.
  int64_t expires_s = 0;

  // A host watches as a spectator does.
  Grant as_viewer() const {
    Grant watching = grant;
    watching.only_watches |= role == TokenRole::host;
    return watching;
  }
};

// A JWT, signed with HS256.
std::string sign_token(const TokenKey& key, const Claims& claims);
// A token expires by the earliest time, and starts by the latest. Throws Refusal(unauthorized), or
// Refusal(unavailable) if the time is not sure and the verdict depends on it.
Claims check_token(const Keys& keys, std::string_view token, TimeBounds now);
bool is_platform_key(const Keys& keys, std::string_view credential);
// Tells one key from another. It never leaves the process.
uint64_t fingerprint(std::string_view platform_key);
uint64_t fingerprint(const TokenKey& key);

// Opens one battle's HLS addresses. It is the same for all viewers and edges, so that caches can share them.
// A host's names that host, so that it ends with a removal.
std::string sign_battle(const Keys& keys, const BattleId& battle, std::string_view host = {});
bool is_battle_signature(const Keys& keys, const BattleId& battle, std::string_view signature);
// Empty for a viewer's.
std::string host_of_signature(std::string_view signature);

}  // namespace duelcast
