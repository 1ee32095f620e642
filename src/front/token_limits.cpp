#include "front/token_limits.h"

#include "base/hash.h"
#include "protocol/frame.h"

namespace duelcast::front {
namespace {

// Only the signed part counts, so that another spelling of the signature makes no other viewer.
uint64_t key_of(std::string_view token) {
  return hash64(token.substr(0, token.find('.', token.find('.') + 1)));
}

}  // namespace

class TokenLimits::Counted final : public Session {
 public:
  Counted(TokenLimits& limits, uint64_t key, Socket& socket, std::unique_ptr<Session> session)
      : limits_(limits), key_(key), socket_(socket), session_(std::move(session)) {}
  ~Counted() override {
    const auto entry = limits_.sockets_.find(key_);
    if (entry == limits_.sockets_.end()) return;
    auto& sockets = entry->second;
    sockets.erase(std::ranges::remove(sockets, &socket_).begin(), sockets.end());
    if (sockets.empty()) limits_.sockets_.erase(entry);
  }

  void on_message(std::string_view message) override { session_->on_message(message); }
  size_t max_message_bytes() const override { return session_->max_message_bytes(); }

 private:
  TokenLimits& limits_;
  uint64_t key_;
  Socket& socket_;
  std::unique_ptr<Session> session_;
};

TokenLimits::TokenLimits(Node& node)
    : node_(node),
      limited_(node.metrics().counter("http_votes_limited_total", "HTTP votes over their token's rate.")),
      superseded_(node.metrics().counter("viewer_sockets_superseded_total",
                                         "WebSockets closed because their token had too many.")),
      sweep_(node, [this] { sweep(); }) {
  node.metrics().gauge("http_voters", "Tokens that have voted over HTTP lately.",
                       [this] { return votes_.size(); });
}

bool TokenLimits::take_vote(std::string_view token) {
  const bool taken = votes_[key_of(token)].take(node_.now(), node_.settings().viewer_votes_per_s);
  if (!taken) ++limited_;
  sweep_.set_by(node_.now() + Allowance::kBurst);
  return taken;
}

std::unique_ptr<Session> TokenLimits::count_socket(std::string_view token, Socket& socket,
                                                   std::unique_ptr<Session> session) {
  const uint64_t key = key_of(token);
  auto& sockets = sockets_[key];
  sockets.push_back(&socket);
  for (; sockets.size() > node_.settings().viewer_sockets; sockets.erase(sockets.begin())) {
    sockets.front()->send(
        protocol::framed(protocol::Goodbye{Code::superseded, "this token has too many newer connections"}));
    sockets.front()->close();
    ++superseded_;
  }
  return std::make_unique<Counted>(*this, key, socket, std::move(session));
}

void TokenLimits::sweep() {
  absl::erase_if(votes_, [now = node_.now()](const auto& entry) { return entry.second.unused(now); });
  if (!votes_.empty()) sweep_.set_in(Allowance::kBurst);
}

}  // namespace duelcast::front
