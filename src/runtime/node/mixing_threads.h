#pragma once

#include "runtime/node/node.h"

namespace duelcast {

// A mixer's share of the cores that are left once each of its machine's other nodes has one. On a small
// machine those nodes have little to do, so the mixers get half of the cores at least.
constexpr size_t share_of_cores(size_t cores, size_t mixers, size_t others) {
  return std::max<size_t>((cores - std::min(cores / 2, others)) / std::max<size_t>(mixers, 1), 1);
}

// What the fleet's settings give a mixer, which by default is that share.
size_t mixing_threads(Node& node);

}  // namespace duelcast
