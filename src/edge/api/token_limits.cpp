#include "edge/api/token_limits.h"

#include "contracts/protocol/frame.h"
#include "edge/api/wrapped_session.h"

namespace duelcast::api {

class TokenLimits::Counted final : public WrappedSession {
 public:
  Counted(TokenLimits& limits, Socket& socket, std::unique_ptr<Session> session)
      : WrappedSession(std::move(session)), limits_(limits), socket_(socket) {}
  ~Counted() override { limits_.recount(socket_, {}); }

 private:
  TokenLimits& limits_;
  Socket& socket_;
};

TokenLimits::TokenLimits(Node& node)
    : node_(node),
      superseded_(node.metrics().counter("viewer_sockets_superseded_total",
                                         "WebSockets closed because their token had too many.")) {}

std::unique_ptr<Session> TokenLimits::count_socket(uint64_t token, Socket& socket,
                                                   std::unique_ptr<Session> session) {
  recount(socket, {token});
  return std::make_unique<Counted>(*this, socket, std::move(session));
}

void TokenLimits::recount(Socket& socket, const Tokens& tokens) {
  const Tokens before = std::exchange(tokens_[&socket], tokens);
  if (tokens.empty()) tokens_.erase(&socket);
  for (const uint64_t token : before) {
    if (std::ranges::count(tokens, token) == 0) remove(token, socket);
  }
  for (const uint64_t token : tokens) add(token, socket);
}

std::shared_ptr<http::Place> TokenLimits::take_place(uint64_t token) {
  forget_left_places();
  auto place = std::make_shared<http::Place>();
  placed_.push_back({token, place});
  return place;
}

bool TokenLimits::free_place_for(uint64_t token) {
  forget_left_places();
  absl::flat_hash_map<uint64_t, size_t> held;
  for (const Placed& each : placed_) ++held[each.token];
  for (const uint64_t each : left_) ++held[each];
  const size_t own = held[token];
  const auto oldest =
      std::ranges::max_element(placed_, {}, [&held](const Placed& each) { return held.at(each.token); });
  if (oldest == placed_.end() || held.at(oldest->token) < own + 2) return false;
  const auto place = oldest->place.lock();
  if (!place->evict) return false;
  placed_.erase(oldest);
  place->evict({Code::overloaded, "this node needs the place for another token"});
  return true;
}

void TokenLimits::forget_left_places() {
  std::erase_if(placed_, [this](const Placed& each) {
    if (each.place.expired()) left_.push_back(each.token);
    return each.place.expired();
  });
}

void TokenLimits::remove(uint64_t token, Socket& socket) {
  auto& sockets = sockets_[token];
  sockets.erase(std::ranges::remove(sockets, &socket).begin(), sockets.end());
  if (sockets.empty()) sockets_.erase(token);
}

void TokenLimits::add(uint64_t token, Socket& socket) {
  auto& sockets = sockets_[token];
  if (std::ranges::count(sockets, &socket) > 0) return;
  sockets.push_back(&socket);
  for (; sockets.size() > node_.settings().viewer_sockets; sockets.erase(sockets.begin())) {
    sockets.front()->send(
        protocol::framed(protocol::Goodbye{Code::superseded, "this token has too many newer connections"}));
    sockets.front()->close();
    ++superseded_;
  }
}

}  // namespace duelcast::api
