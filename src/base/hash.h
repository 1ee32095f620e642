// Hashes that are the same on every node and in every release.
#pragma once

#include <libdeflate.h>
#include <xxhash.h>

#include <cstdint>
#include <string_view>

namespace duelcast {

inline uint64_t hash64(std::string_view bytes, uint64_t seed = 0) {
  return XXH3_64bits_withSeed(bytes.data(), bytes.size(), seed);
}

// The CRC-32 of zlib and PNG, for formats that clients check.
inline uint32_t crc32(std::string_view bytes) { return libdeflate_crc32(0, bytes.data(), bytes.size()); }

// Mixes two numbers into a well-spread third.
constexpr uint64_t mix64(uint64_t a, uint64_t b) {
  uint64_t x = a ^ (b * 0x9e3779b97f4a7c15ULL);
  x = (x ^ (x >> 30U)) * 0xbf58476d1ce4e5b9ULL;
  x = (x ^ (x >> 27U)) * 0x94d049bb133111ebULL;
  return x ^ (x >> 31U);
}

}  // namespace duelcast
