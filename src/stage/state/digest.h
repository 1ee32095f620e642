#pragma once

#include <utility>

#include "base/bytes.h"
#include "base/hash.h"

namespace duelcast::stage {

// All that a shard's log holds of a chunk. No host knows the salt, so none can make two digests collide.
struct Digest {
  static constexpr bool kWireRaw = true;

  uint64_t salt = 0;
  uint64_t hash = 0;

  static Digest of(const Bytes& chunk, uint64_t salt) { return {salt, hash64(chunk.view(), salt)}; }
  auto operator<=>(const Digest&) const = default;
  template <class State>
  friend State AbslHashValue(State state, const Digest& digest) {
    return State::combine(std::move(state), digest.hash);
  }
};

}  // namespace duelcast::stage
