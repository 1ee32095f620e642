#pragma once

#include "edge/viewers/audience.h"

namespace duelcast {

// What one run takes of an edge's room for viewers and bits. A viewer that seems gone lends it to others.
class Place {
 public:
  explicit Place(Audience& audience) : audience_(audience) {}
  Place(const Place&) = delete;
  Place& operator=(const Place&) = delete;
  ~Place();

  // Lends out the place that this token took last, as when its viewer has changed its address.
  static void lend_old(Audience& audience, uint64_t token);

  void take(uint64_t token);
  uint32_t bits_per_s() const { return bits_per_s_; }
  void set_bits_per_s(uint32_t bits);
  void lend();
  // False if it was lent, and the edge has filled up since.
  bool reclaim();

 private:
  enum class State : uint8_t { none, held, lent };

  Audience& audience_;
  uint64_t token_ = 0;
  uint32_t bits_per_s_ = 0;
  State state_ = State::none;
};

}  // namespace duelcast
