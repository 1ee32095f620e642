#include "edge/api/token_limits.h"

#include "contracts/protocol/frame.h"
#include "edge/api/wrapped_session.h"

namespace duelcast::api {

class TokenLimits::Counted final : public WrappedSession {
 public:
  Counted(TokenLimits& limits, uint64_t key, Socket& socket, std::unique_ptr<Session> session)
      : WrappedSession(std::move(session)), limits_(limits), key_(key), socket_(socket) {}
  ~Counted() override {
    const auto entry = limits_.sockets_.find(key_);
    if (entry == limits_.sockets_.end()) return;
    auto& sockets = entry->second;
    sockets.erase(std::ranges::remove(sockets, &socket_).begin(), sockets.end());
    if (sockets.empty()) limits_.sockets_.erase(entry);
  }

 private:
  TokenLimits& limits_;
  uint64_t key_;
  Socket& socket_;
};

TokenLimits::TokenLimits(Node& node)
    : node_(node),
      superseded_(node.metrics().counter("viewer_sockets_superseded_total",
                                         "WebSockets closed because their token had too many.")) {}

std::unique_ptr<Session> TokenLimits::count_socket(uint64_t token, Socket& socket,
                                                   std::unique_ptr<Session> session) {
  auto& sockets = sockets_[token];
  sockets.push_back(&socket);
  for (; sockets.size() > node_.settings().viewer_sockets; sockets.erase(sockets.begin())) {
    sockets.front()->send(
        protocol::framed(protocol::Goodbye{Code::superseded, "this token has too many newer connections"}));
    sockets.front()->close();
    ++superseded_;
  }
  return std::make_unique<Counted>(*this, token, socket, std::move(session));
}

}  // namespace duelcast::api
