// A chunk as five pieces of a third of its size, of which any three give it back. The code is RAID 6's: three
// pieces are the chunk's own thirds, one is their sum, and one a weighted sum, both in GF(256).
#pragma once

#include <span>

#include "base/bytes.h"

namespace duelcast::stage {

struct Piece {
  static constexpr uint8_t kCount = 5;
  static constexpr size_t kNeeded = 3;

  // Piece 0 is the weighted sum, which costs most to make.
  uint8_t number = 0;
  uint32_t chunk_bytes = 0;
  Bytes bytes;

  static Piece of(const Bytes& chunk, uint8_t number);
};

// Takes `kNeeded` pieces. Empty unless they have different numbers, and sizes that fit one chunk.
Bytes join(std::span<const Piece> pieces);

}  // namespace duelcast::stage
