#pragma once

#include "base/format.h"

namespace duelcast {

// What a node knows of the fleet's format. Every message between nodes bears its sender's in three bits of
// its type, so it can be read wherever it is passed on, and a node learns of a finalize from any peer.
struct FleetFormat {
  static constexpr uint16_t kTypeBits = 0x3800;

  Format number = kOldestFormat;
  // Otherwise the number is only what its program starts with, which binds no other node.
  bool finalized = false;

  uint16_t stamp(uint16_t type) const {
    const unsigned count = (number - kFirstSharedFormat) % kNumbers;
    return type | count << kShift | (finalized ? kFinalized : 0U);
  }
  // A peer's program is at most one format ahead of this one, so two bits tell the number.
  static FleetFormat of(uint16_t type) {
    const unsigned behind = (kFormat + 1U - kFirstSharedFormat - (type >> kShift)) % kNumbers;
    return {static_cast<Format>(kFormat + 1 - behind), (type & kFinalized) != 0};
  }

 private:
  static constexpr unsigned kShift = 11;
  static constexpr unsigned kNumbers = 4;
  static constexpr unsigned kFinalized = kNumbers << kShift;
};

}  // namespace duelcast
