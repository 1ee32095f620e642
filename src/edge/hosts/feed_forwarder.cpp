#include "edge/hosts/feed_forwarder.h"

#include "edge/hosts/host_session.h"

namespace duelcast {

FeedForwarder::FeedForwarder(Node& node, Leaders& leaders, Elsewhere elsewhere)
    : Part(node), hub_(std::make_unique<stage::FeedHub>(node, leaders, std::move(elsewhere))) {}

FeedForwarder::~FeedForwarder() = default;

std::unique_ptr<Session> FeedForwarder::open(Socket& socket, Grant grant) {
  return std::make_unique<stage::HostSession>(*hub_, socket, std::move(grant));
}

void FeedForwarder::dismiss(Code code, const std::string& message) {
  for (const auto& [id, session] : hub_->sessions) session->end(code, message);
}

bool FeedForwarder::dry() const { return hub_->lines.dry(); }

void FeedForwarder::on_fleet_change() {
  if (node_.self().draining) dismiss(Code::draining, "this edge is draining: use another");
}

void FeedForwarder::add_loads(Loads& loads) const {
  for (const auto& [number, session] : hub_->sessions) {
    if (session->feeding()) ++loads[session->battle()];
  }
}

uint64_t FeedForwarder::load_of(const BattleId& battle) const {
  return std::ranges::count_if(hub_->sessions, [&](const auto& entry) {
    return entry.second->feeding() && entry.second->battle() == battle;
  });
}

}  // namespace duelcast
