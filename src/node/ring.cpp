#include "node/ring.h"

#include <algorithm>
#include <cmath>

namespace duelcast {
namespace {

// Appends the best of `nodes` until `ranked` has `count`.
void add_best(std::vector<NodeId>& ranked, std::span<const NodeId> nodes, uint64_t key, size_t count) {
  std::vector<std::pair<uint64_t, NodeId>> scored;
  scored.reserve(nodes.size());
  for (const NodeId id : nodes) scored.emplace_back(mix64(key, static_cast<uint32_t>(id)), id);
  const auto best = std::span(scored).first(std::min(count - ranked.size(), scored.size()));
  std::ranges::partial_sort(scored, scored.begin() + std::ssize(best));
  for (const auto& [score, id] : best) ranked.push_back(id);
}

}  // namespace

void Ring::add(NodeId node, bool draining) {
  std::vector<NodeId>& nodes = draining ? draining_ : serving_;
  nodes.insert(std::ranges::lower_bound(nodes, node), node);
}

Place Ring::place_of(NodeId node) const {
  if (serving_.empty()) return 0;
  const size_t slot = (std::ranges::lower_bound(serving_, node) - serving_.begin()) % size();
  return (static_cast<double>(slot) + 0.5) / static_cast<double>(size());
}

std::vector<NodeId> Ring::near(Place place, size_t window, uint64_t key, size_t count) const {
  window = std::min(window, size());
  // A whole turn is added, so that no slot is negative.
  const auto first = static_cast<size_t>(
      std::llround((place + 1) * static_cast<double>(size()) - static_cast<double>(window) / 2));
  std::vector<NodeId> nearest(window);
  for (size_t i = 0; i < window; ++i) nearest[i] = serving_[(first + i) % size()];

  std::vector<NodeId> ranked;
  add_best(ranked, nearest, key, count);
  for (size_t step = 0; ranked.size() < std::min(count, size()); ++step) {
    const size_t slot = step % 2 == 0 ? first + window + step / 2 : first + size() - 1 - step / 2;
    ranked.push_back(serving_[slot % size()]);
  }
  add_best(ranked, draining_, key, count);
  return ranked;
}

}  // namespace duelcast
