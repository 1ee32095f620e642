#pragma once

#include <atomic>

#include "common/media/codec.h"
#include "common/media/sandbox/host_stream.h"

namespace duelcast::h264 {

// The streams of one battle's seats. Thread-safe.
class VideoBackstage final : public Backstage {
 public:
  decoding::HostStream& stream(Seat seat) { return streams_[seat]; }

  void note(Seat seat, Index index, bool damaged) {
    const uint64_t word = 2 * index + (damaged ? 1 : 0);
    std::atomic<uint64_t>& newest = newest_[seat];
    for (uint64_t known = newest; known < word && !newest.compare_exchange_weak(known, word);) {
    }
  }
  uint8_t damaged_seats() const override {
    uint8_t seats = 0;
    for (Seat seat = 0; seat < kSeats; ++seat) seats |= newest_[seat] % 2 << seat;
    return seats;
  }
  std::array<Index, kSeats> slow_at() const override {
    std::array<Index, kSeats> indexes{};
    for (Seat seat = 0; seat < kSeats; ++seat) indexes[seat] = streams_[seat].pace().slow_at();
    return indexes;
  }

 private:
  std::array<decoding::HostStream, kSeats> streams_;
  // Twice the index, and one more if it was damaged.
  std::array<std::atomic<uint64_t>, kSeats> newest_{};
};

}  // namespace duelcast::h264
