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

// This machine's clock comes first, since slow edges must not put a token's `nbf` in the future.
Claims Gate::check(std::string_view token, WallMs now) const {
  try {
    return check_token(state_.keys, token, now);
  } catch (const Refusal&) {
    if (!state_.edges_time) throw;
    return check_token(state_.keys, token, state_.edges_time);
  }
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

bool Gate::has_expired(const Grant& grant, WallMs now) const {
  const std::scoped_lock lock(mutex_);
  return grant.expires <= std::min(now, state_.edges_time.value_or(now));
}

std::string Gate::missing_signature(std::string_view stream_id, WallMs now) const {
  if (std::ranges::count(stream_id, '.') != 1) return "";
  const std::scoped_lock lock(mutex_);
  for (const TokenKey& key : state_.keys.tokens) {
    std::string signature = absl::WebSafeBase64Escape(hmac_sha256(key.secret, stream_id));
    try {
      check(fmt::format("{}.{}", stream_id, signature), now);
      return signature;
    } catch (const Refusal&) {
      continue;
    }
  }
  throw Refusal(Code::unauthorized, "the stream ID is not the start of a valid token");
}

}  // namespace duelcast::ingest
