#include "edge/api/keyring.h"

#include "common/clocks/fleet_time.h"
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

Claims Keyring::check(std::string_view token) const { return check_token(keys_, token, fleet_time(node_)); }

Grant Keyring::check_viewer(std::string_view token) const { return check(token).as_viewer(); }

}  // namespace duelcast::api
