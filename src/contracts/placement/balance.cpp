#include "contracts/placement/balance.h"

#include <algorithm>
#include <cmath>

namespace duelcast {
namespace {

// A machine that is so far above the mean gives way every time.
constexpr double kSurelyOver = 0.1;
constexpr int kDraws = 3;

}  // namespace

Balance::Balance(std::vector<std::optional<double>> loads) : loads_(std::move(loads)) {
  int known = 0;
  for (const std::optional<double>& load : loads_) {
    if (load) mean_ += (*load - mean_) / ++known;
  }
}

size_t Balance::place(size_t drawn, absl::FunctionRef<uint64_t()> random) const {
  double least = loads_[drawn].value_or(0);
  if (least < kLeastLoad || least <= mean_) return drawn;
  if (std::ldexp(static_cast<double>(random()), -64) * kSurelyOver >= least / mean_ - 1) return drawn;
  for (int draw = 0; draw < kDraws; ++draw) {
    const size_t other = random() % loads_.size();
    if (const double load = loads_[other].value_or(least); load < least) {
      least = load;
      drawn = other;
    }
  }
  return drawn;
}

}  // namespace duelcast
