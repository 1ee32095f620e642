#pragma once

#include "runtime/node/node.h"

namespace duelcast::ingest {

// A few other nodes of that role in this node's region, each on a machine of its own, that are healthy and
// not draining. The choice is steady, and differs from node to node.
std::vector<NodeId> witnesses(const Node& node, Role role);

}  // namespace duelcast::ingest
