#pragma once

#include <vector>

#include "base/time.h"

namespace duelcast::check {

// Waits in buckets less than 1% wide. Its members are public for the wire encoding.
struct Histogram {
  std::vector<uint64_t> buckets;
  uint64_t infinite = 0;
  uint64_t longest_us = 0;

  void add(Duration wait, uint64_t times = 1);
  void merge(const Histogram& other);

  // Infinite waits included.
  uint64_t count() const;
  // In seconds, rounded up to the bucket's end. Infinity if it falls on an infinite wait, and 0 if empty.
  double quantile(double share) const;
  double maximum() const { return quantile(1); }
};

}  // namespace duelcast::check
