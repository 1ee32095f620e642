#pragma once

#include "runtime/node/node.h"

namespace duelcast {

// The `mixer_threads` that leaves the number to each machine.
inline constexpr uint32_t kShareOfCores = 256;

// What a plan can count on, which knows no machine's cores.
inline uint32_t least_mixer_threads(const Settings& settings) {
  return settings.mixer_threads == kShareOfCores ? 1 : settings.mixer_threads;
}

// What the fleet's settings give a mixer. By default that is its share of the cores that are left once each
// of its machine's other nodes has one.
size_t mixing_threads(Node& node);

}  // namespace duelcast
