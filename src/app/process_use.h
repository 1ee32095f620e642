// What this process uses, with its children. An ingest node does most of its work in those.
#pragma once

#include <cstdint>

namespace duelcast {

// It includes children that have ended, and never falls. Only one thread may call it.
double cpu_seconds();
// Files that the children share with this process count once.
uint64_t resident_bytes();

}  // namespace duelcast
