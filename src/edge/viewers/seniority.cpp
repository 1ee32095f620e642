#include "edge/viewers/seniority.h"

#include <algorithm>

#include "edge/viewers/viewer.h"

namespace duelcast {

void Seniority::update() {
  order_.clear();
  for (const auto& [number, viewer] : audience_.viewers()) {
    if (const std::optional<Seat> seat = viewer->seat()) order_.push_back(*seat);
  }
  std::ranges::sort(order_);

  ranks_.clear();
  ranks_.reserve(order_.size());
  for (const Seat& seat : order_) ranks_.emplace(seat.number, ranks_.size());
}

std::optional<size_t> Seniority::rank_of(uint32_t number) const {
  const auto found = ranks_.find(number);
  return found == ranks_.end() ? std::nullopt : std::optional<size_t>(found->second);
}

}  // namespace duelcast
