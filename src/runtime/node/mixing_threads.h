#pragma once

#include "runtime/node/node.h"

namespace duelcast {

// What the fleet's settings give a mixer. By default that is its share of the cores that are left once each
// of its machine's other nodes has one.
size_t mixing_threads(Node& node);

}  // namespace duelcast
