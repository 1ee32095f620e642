#include "edge/api/keyring.h"

#include "contracts/protocol/frame.h"

namespace duelcast::front {

class Keyring::Tied final : public Session {
 public:
  Tied(Keyring& ring, uint64_t key, Socket& socket, std::unique_ptr<Session> session)
      : ring_(ring), key_(key), socket_(socket), session_(std::move(session)) {
    ring_.tied_.insert(this);
  }
  ~Tied() override { ring_.tied_.erase(this); }

  void on_message(std::string_view message) override { session_->on_message(message); }
  size_t max_message_bytes() const override { return session_->max_message_bytes(); }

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
  std::unique_ptr<Session> session_;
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

Grant Keyring::check_viewer(std::string_view token) const {
  Claims claims = check_token(keys_, token, node_.world().wall_ms());
  if (claims.role != TokenRole::viewer) throw Refusal(Code::forbidden, "this needs a viewer's token");
  return std::move(claims.grant);
}

}  // namespace duelcast::front
