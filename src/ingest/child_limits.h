#pragma once

#include <cstddef>

namespace duelcast::ingest {

// For a child of an ingest node, before it enters its sandbox. It can then map only so much more writable
// memory than it has now, and a machine that runs out of memory ends it before any node.
void limit_memory(size_t bytes);

}  // namespace duelcast::ingest
