// The motion search, which runs on a host's own pictures.
#pragma once

#include <cstdlib>

#include "common/media/h264/lean/core/shift.h"

namespace duelcast::h264::lean::LEAN_CORE {

// Finds one block: the best of some guesses, a walk by whole pixels if need be, and a fit for the fraction.
class Tracker {
 public:
  LEAN_INLINE Tracker(const Plane& now, const Plane& before, int x, int y) : before_(before), x_(x), y_(y) {
    block_.read(now.row(y) + x, now.stride);
    detail_ = roughness(block_);
    offer(x, y);
  }

  LEAN_INLINE void offer(Vector guess) { offer(x_ + ((guess.x + 8) >> 4), y_ + ((guess.y + 8) >> 4)); }

  // In 16ths of a pixel.
  LEAN_INLINE Vector vector() {
    Vector rest = remaining_shift();
    // The fit is good only near the best whole pixel.
    const bool far = std::max(std::abs(rest.x), std::abs(rest.y)) > 10;
    const bool poor = cost_ > detail_ * 5 / 8 + 64;
    if (far || poor) {
      walk_downhill();
      rest = remaining_shift();
    }
    return {static_cast<int16_t>(16 * (best_x_ - x_) + rest.x),
            static_cast<int16_t>(16 * (best_y_ - y_) + rest.y)};
  }
  int cost() const { return cost_; }
  int detail() const { return detail_; }

 private:
  LEAN_INLINE void offer(int x, int y) {
    x = std::clamp(x, 0, before_.width - 16);
    y = std::clamp(y, 0, before_.height - 16);
    if (x == best_x_ && y == best_y_) return;
    Luma other;
    other.read(before_.row(y) + x, before_.stride);
    // Where all places look alike, the nearest wins.
    const int cost = total(errors_of(block_, other)) + 2 * (std::abs(x - x_) + std::abs(y - y_));
    best_x_ = cost < cost_ ? x : best_x_;
    best_y_ = cost < cost_ ? y : best_y_;
    cost_ = std::min(cost, cost_);
  }

  void walk_downhill() {
    constexpr int kMostSteps = 16;
    for (int step = 0, was = INT32_MAX; step < kMostSteps && cost_ < was; ++step) {
      was = cost_;
      const int x = best_x_;
      const int y = best_y_;
      offer(x - 1, y);
      offer(x + 1, y);
      offer(x, y - 1);
      offer(x, y + 1);
    }
  }

  LEAN_INLINE Vector remaining_shift() const {
    Luma match;
    match.read(before_.row(best_y_) + best_x_, before_.stride);
    return shift_towards(block_, match);
  }

  Luma block_;
  int detail_;
  Plane before_;
  int x_;
  int y_;
  int best_x_ = -1;
  int best_y_ = 0;
  int cost_ = INT32_MAX;
};

inline Change track(const Plane& now, const Plane& before, Vector* vectors, size_t step) {
  const int columns = macroblocks_in(now.width);
  int64_t detail = 0;
  int64_t unexplained = 0;
  for (int y = 0; y < now.height; y += 16) {
    for (int x = 0; x < now.width; x += 16, vectors += step) {
      for (int line = 0; line < 4 && y + 48 <= now.height; ++line)
        __builtin_prefetch(now.row(y + 16) + 16 * x + 64 * line);
      Tracker tracker(now, before, std::min(x, now.width - 16), std::min(y, now.height - 16));
      if (x > 0) tracker.offer(*(vectors - step));
      if (y > 0) tracker.offer(*(vectors - columns * step));
      tracker.offer(vectors[-1]);
      *vectors = tracker.vector();
      const int own_detail = tracker.detail();
      detail += own_detail;
      unexplained += std::min(own_detail, tracker.cost());
    }
  }
  const int blocks = columns * macroblocks_in(now.height);
  return {detail / blocks, unexplained / blocks};
}

}  // namespace duelcast::h264::lean::LEAN_CORE
