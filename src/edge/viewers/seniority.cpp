#include "edge/viewers/seniority.h"

#include <algorithm>

#include "edge/viewers/viewer.h"

namespace duelcast {

void Seniority::update() {
  const auto& viewers = audience_.viewers();
  std::erase_if(order_, [&](const Seat& seat) {
    return !ranks_.contains(seat.number) || !viewers.contains(seat.number);
  });
  const auto known = std::ssize(order_);
  for (const auto& [number, viewer] : viewers) {
    const Run* run = ranks_.contains(number) ? nullptr : viewer->run();
    if (run == nullptr || !run->started() || run->over()) continue;
    order_.push_back({run->of_host()        ? Kind::host
                      : run->of_spectator() ? Kind::spectator
                                            : Kind::voter,
                      number});
  }
  // Numbers count connections.
  std::sort(order_.begin() + known, order_.end());
  std::ranges::inplace_merge(order_, order_.begin() + known, {}, &Seat::kind);

  ranks_.clear();
  ranks_.reserve(order_.size());
  for (const Seat& seat : order_) ranks_.emplace(seat.number, ranks_.size());
}

std::optional<size_t> Seniority::rank_of(uint32_t number) const {
  const auto found = ranks_.find(number);
  return found == ranks_.end() ? std::nullopt : std::optional<size_t>(found->second);
}

}  // namespace duelcast
