#include "check/histogram.h"

#include <algorithm>
#include <bit>
#include <cmath>
#include <limits>
#include <numeric>

namespace duelcast::check {
namespace {

// Each power of two has 2^kBits buckets.
constexpr unsigned kBits = 7;

size_t bucket_of(uint64_t microseconds) {
  const unsigned shift = std::max<unsigned>(std::bit_width(microseconds), kBits + 1) - (kBits + 1);
  return (shift << kBits) + (microseconds >> shift);
}

uint64_t end_of(size_t bucket) {
  const size_t shift = std::max<size_t>(bucket >> kBits, 1) - 1;
  return ((bucket - (shift << kBits) + 1) << shift) - 1;
}

}  // namespace

void Histogram::add(Duration wait, uint64_t times) {
  const uint64_t microseconds = std::max<int64_t>(wait.count(), 0);
  const size_t bucket = bucket_of(microseconds);
  if (bucket >= buckets.size()) buckets.resize(bucket + 1);
  buckets[bucket] += times;
  longest_us = std::max(longest_us, microseconds);
}

void Histogram::merge(const Histogram& other) {
  buckets.resize(std::max(buckets.size(), other.buckets.size()));
  for (size_t i = 0; i < other.buckets.size(); ++i) buckets[i] += other.buckets[i];
  infinite += other.infinite;
  longest_us = std::max(longest_us, other.longest_us);
}

uint64_t Histogram::count() const { return std::accumulate(buckets.begin(), buckets.end(), infinite); }

double Histogram::quantile(double share) const {
  const uint64_t total = count();
  if (total == 0) return 0;
  const auto rank = std::clamp<uint64_t>(std::ceil(share * total), 1, total);
  uint64_t seen = 0;
  for (size_t bucket = 0; bucket < buckets.size(); ++bucket) {
    seen += buckets[bucket];
    if (seen >= rank) return to_seconds(Duration(std::min(end_of(bucket), longest_us)));
  }
  return std::numeric_limits<double>::infinity();
}

}  // namespace duelcast::check
