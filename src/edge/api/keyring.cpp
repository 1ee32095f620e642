#include "edge/api/keyring.h"

#include "common/clocks/platform_clock.h"
#include "contracts/protocol/frame.h"
#include "edge/api/wrapped_session.h"

namespace duelcast::api {

class Keyring::Tied final : public WrappedSession {
 public:
  Tied(Keyring& ring, uint64_t key, Socket& socket, std::unique_ptr<Session> session)
      : WrappedSession(std::move(session)), ring_(ring), key_(key), socket_(socket) {
    ring_.tied_.insert(this);
  }
  ~Tied() override { ring_.tied_.erase(this); }

  void close_if_revoked() {
    if (ring_.holds(key_)) return;
    socket_.send(
        protocol::framed(protocol::Goodbye{Code::unauthorized, "this connection's key was removed"}));
    socket_.close();
  }

 private:
  Keyring& ring_;
  uint64_t key_;
  Socket& socket_;
};

void Keyring::set(Keys keys) {
  keys_ = std::move(keys);
  fingerprints_.clear();
  for (const std::string& key : keys_.platform) fingerprints_.push_back(fingerprint(key));
  for (const TokenKey& key : keys_.tokens) fingerprints_.push_back(fingerprint(key));
  for (Tied* tied : tied_) tied->close_if_revoked();
}

std::unique_ptr<Session> Keyring::tie(uint64_t key, Socket& socket, std::unique_ptr<Session> session) {
  auto tied = std::make_unique<Tied>(*this, key, socket, std::move(session));
  // An upgrade may have waited behind earlier responses.
  tied->close_if_revoked();
  return tied;
}

// A token must be in date by this machine's clock, or by the others'.
Claims Keyring::check(std::string_view token) const {
  const WallMs own = node_.world().wall_ms();
  const auto check_at = [&](WallMs now) {
    Claims claims = check_token(keys_, token, now);
    if (claims.issued != 0) edge_.platform_clock().has_reached(claims.issued);
    return claims;
  };
  try {
    return check_at(own);
  } catch (const Refusal&) {
    if (edge_.awaits_clocks()) {
      check_token(keys_, token, std::nullopt);
      throw Refusal(Code::unavailable, "this edge has just started, and is not sure of the time yet");
    }
    const WallMs agreed = edge_.token_clock();
    const WallMs latest = edge_.latest_token_clock();
    try {
      if (latest > own) return check_at(latest);
    } catch (const Refusal&) {
      if (agreed >= own) throw;
    }
    if (agreed >= own) throw;
    // Its own date may show that the platform is further on.
    check_at(agreed);
    return check_at(edge_.token_clock());
  }
}

Grant Keyring::check_viewer(std::string_view token) const { return check(token).as_viewer(); }

}  // namespace duelcast::api
