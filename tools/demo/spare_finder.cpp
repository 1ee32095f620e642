#include "demo/spare_finder.h"

namespace duelcast::tools {
namespace {

constexpr Duration kLookEvery = 500ms;
// About a round of its edges.
constexpr Duration kPatience = 3s;

}  // namespace

SpareFinder::SpareFinder(Gateway& gateway, client::WebSocket& socket, client::Client& client)
    : gateway_(gateway),
      client_(client),
      abroad_(socket, client),
      alarm_(gateway.network(), [this](Time now) { look(now); }) {
  alarm_.set(served_ + kLookEvery);
}

void SpareFinder::look(Time now) {
  alarm_.set(now + kLookEvery);
  abroad_.set(gateway_.abroad());
  if (client_.connected() && !client_.racing()) served_ = now;
  if (now < served_ + kPatience) return;
  gateway_.try_spare([this, alive = std::weak_ptr(alive_)](client::EdgeNumber spare) {
    if (!alive.expired()) add(spare);
  });
}

// It takes the place of the last, so that a round stays short.
void SpareFinder::add(client::EdgeNumber spare) {
  std::vector<client::EdgeNumber> edges = *client_.edges();
  served_ = client::steady_now();
  if (std::ranges::count(edges, spare) > 0) return;
  std::erase(edges, std::exchange(added_, spare));
  edges.push_back(spare);
  client_.set_edges(std::make_shared<const std::vector<client::EdgeNumber>>(std::move(edges)));
}

}  // namespace duelcast::tools
