#pragma once

#include <absl/container/flat_hash_map.h>

#include <functional>

namespace duelcast {

class Place;

// What all the places of one edge share.
struct Places {
  // Hears by how much the places that are held have changed.
  std::function<void(int runs, int64_t bits_per_s)> carry;
  // Whether a place that was lent can be held again.
  std::function<bool(uint32_t bits_per_s)> has_room;
  // By token.
  absl::flat_hash_map<uint64_t, Place*> newest{};
  int64_t lent = 0;
};

// What one run takes of an edge's room for viewers and bits. A viewer that seems gone lends it to others.
class Place {
 public:
  explicit Place(Places& places) : places_(places) {}
  Place(const Place&) = delete;
  Place& operator=(const Place&) = delete;
  ~Place();

  // Lends out the place that this token took last, as when its viewer has changed its address.
  static void lend_old(Places& places, uint64_t token);

  void take(uint64_t token);
  uint32_t bits_per_s() const { return bits_per_s_; }
  void set_bits_per_s(uint32_t bits);
  void lend();
  // False if it was lent, and the edge has filled up since.
  bool reclaim();

 private:
  enum class State : uint8_t { none, held, lent };

  Places& places_;
  uint64_t token_ = 0;
  uint32_t bits_per_s_ = 0;
  State state_ = State::none;
};

}  // namespace duelcast
