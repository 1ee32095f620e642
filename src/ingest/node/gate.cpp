#include "ingest/node/gate.h"

#include <absl/strings/escaping.h>
#include <fmt/format.h>

#include "base/crypto.h"

namespace duelcast::ingest {

seats::Key host_key(const Grant& grant) {
  const seats::Key key = seats::key_of(grant.room, grant.host);
  return grant.battle ? mix64(key, grant.battle->nonce) : key;
}

void Gate::set(State state) {
  const std::scoped_lock lock(mutex_);
  state_ = std::move(state);
}

Claims Gate::check(std::string_view token, WallMs now) const {
  const WallMs passed = now - std::min(now, state_.wall_ms);
  return check_token(state_.keys, token, {state_.time.earliest + passed, state_.time.latest + passed});
}

Grant Gate::admit(std::string_view token, WallMs now) const {
  const std::scoped_lock lock(mutex_);
  if (std::ranges::count(token, '.') != 2)
    throw Refusal(Code::unauthorized, "the stream key must be a host's token");
  const Claims claims = check(token, now);
  if (claims.role != TokenRole::host) throw Refusal(Code::forbidden, "the stream key is a viewer's token");
  if (state_.draining) throw Refusal(Code::draining, "this ingest node is draining: use another");
  if (state_.hosts.size() >= state_.room && !state_.hosts.contains(host_key(claims.grant))) {
    throw Refusal(Code::overloaded,
                  fmt::format("this ingest node is full, with {} senders: use another", state_.hosts.size()));
  }
  return claims.grant;
}

std::string Gate::missing_signature(std::string_view stream_id, WallMs now) const {
  if (std::ranges::count(stream_id, '.') != 1) return "";
  const std::scoped_lock lock(mutex_);
  for (const TokenKey& key : state_.keys.tokens) {
    std::string signature = absl::WebSafeBase64Escape(hmac_sha256(key.secret, stream_id));
    try {
      check(fmt::format("{}.{}", stream_id, signature), now);
      return signature;
    } catch (const Refusal& refusal) {
      if (refusal.error().code == Code::unavailable) throw;
    }
  }
  throw Refusal(Code::unauthorized, "the stream ID is not the start of a valid token");
}

}  // namespace duelcast::ingest
