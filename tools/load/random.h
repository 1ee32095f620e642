#pragma once

#include <algorithm>
#include <cmath>
#include <span>
#include <vector>

#include "base/hash.h"

namespace duelcast::load {

// A seeded stream that is the same in every part of a run, and cheap enough to start one for each action.
class Random {
 public:
  explicit Random(uint64_t seed, uint64_t stream = 0) : key_(mix64(mix64(seed, 1), stream)) {}

  uint64_t next() { return mix64(key_, ++drawn_); }
  // From 0 up to, but without, 1.
  double unit() { return static_cast<double>(next() >> 11U) * 0x1p-53; }
  static uint32_t below(uint32_t bound, uint64_t drawn) { return (drawn >> 32U) * bound >> 32U; }
  uint32_t below(uint32_t bound) { return below(bound, next()); }
  bool chance(double share) { return unit() < share; }
  double exponential(double mean) { return -mean * std::log1p(-unit()); }

 private:
  uint64_t key_;
  uint64_t drawn_ = 0;
};

// Draws places, from 0, in proportion to their weights.
class Odds {
 public:
  explicit Odds(std::span<const double> weights) : sums_(1) {
    for (const double weight : weights) sums_.push_back(sums_.back() + weight);
  }

  // Place p has the weight (p + 1)^-skew.
  static Odds skewed(size_t count, double skew) {
    std::vector<double> weights(count);
    for (size_t place = 0; place < count; ++place) weights[place] = std::pow(place + 1, -skew);
    return Odds(weights);
  }

  size_t size() const { return sums_.size() - 1; }
  double share(size_t place) const { return (sums_[place + 1] - sums_[place]) / sums_.back(); }

  size_t draw(Random& random) const { return draw(random, 0, size()); }
  // Among the places from `first` up to, but without, `end`.
  size_t draw(Random& random, size_t first, size_t end) const {
    return find(sums_[first] + random.unit() * (sums_[end] - sums_[first]), first, end);
  }
  // Any place but `taken`.
  size_t draw_other(Random& random, size_t taken) const {
    if (taken >= size()) return draw(random);
    const double before = sums_[taken];
    const double after = sums_.back() - sums_[taken + 1];
    const bool earlier = taken + 1 == size() || (taken > 0 && random.unit() * (before + after) < before);
    return earlier ? draw(random, 0, taken) : draw(random, taken + 1, size());
  }

 private:
  size_t find(double point, size_t first, size_t end) const {
    return std::upper_bound(sums_.begin() + first + 1, sums_.begin() + end, point) - sums_.begin() - 1;
  }

  // The weight of the places before each one.
  std::vector<double> sums_;
};

}  // namespace duelcast::load
