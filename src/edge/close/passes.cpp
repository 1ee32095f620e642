#include "edge/close/passes.h"

#include "base/crypto.h"

namespace duelcast {
namespace {

// Each guess costs a message to an edge.
constexpr size_t kSignatureBytes = 8;
constexpr Format kNamedSince = 12;

}  // namespace

std::string sign_pass(const Battle& battle, protocol::Visit visit, const roster::Pass& pass) {
  const std::string text = wire::encode(battle.id, visit, pass);
  const std::string signature = hmac_sha256(wire::encode(battle.ballot.key), text).substr(0, kSignatureBytes);
  return signature + (battle.created_in >= kNamedSince ? wire::encode(pass, battle.id) : wire::encode(pass));
}

std::optional<BattleId> battle_of_pass(std::string_view shown) {
  if (shown.size() <= kSignatureBytes) return std::nullopt;
  try {
    return wire::decode<std::pair<roster::Pass, BattleId>>(shown.substr(kSignatureBytes)).second;
  } catch (const Refusal&) {
    return std::nullopt;
  }
}

std::optional<roster::Pass> check_pass(const Battle& battle, protocol::Visit visit, std::string_view shown) {
  if (shown.size() <= kSignatureBytes) return std::nullopt;
  try {
    const auto pass = wire::decode<roster::Pass>(shown.substr(kSignatureBytes));
    return same_secret(shown, sign_pass(battle, visit, pass)) ? std::optional(pass) : std::nullopt;
  } catch (const Refusal&) {
    return std::nullopt;
  }
}

}  // namespace duelcast
