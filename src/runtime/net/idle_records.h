#pragma once

#include <algorithm>
#include <cstdint>

namespace duelcast::net {

// Bounds a TLS peer's records that carry no data, by the data that the connection carries either way. A key
// update takes 27 bytes, and costs three HMACs.
class IdleRecords {
 public:
  static constexpr size_t kInARow = 32;
  static constexpr size_t kBytesForOne = 256;

  void earn(size_t data_bytes) { owed_ -= std::min<size_t>(owed_, data_bytes); }
  // False if that is too many.
  bool take(size_t records = 1) {
    if (owed_ + records * kBytesForOne > kInARow * kBytesForOne) return false;
    owed_ += records * kBytesForOne;
    return true;
  }

 private:
  uint16_t owed_ = 0;
};

}  // namespace duelcast::net
