#include "common/media/synthetic/work.h"

#include <algorithm>
#include <array>

#include "base/hash.h"

namespace duelcast::synthetic {
namespace {

// Each round needs the one before, so neither the compiler nor the CPU can shorten the chain.
[[gnu::noinline]] void hash_rounds(uint64_t rounds) {
  uint64_t state = rounds;
  for (uint64_t round = 0; round < rounds; ++round) state = mix64(state, round);
  [[maybe_unused]] const volatile uint64_t kept = state;
}

// The median of short trials, since a few are interrupted.
double measure_rounds_per_s() {
  constexpr uint64_t kRounds = 20'000;
  std::array<std::chrono::duration<double>, 15> trials{};
  for (auto& trial : trials) {
    const auto start = std::chrono::steady_clock::now();
    hash_rounds(kRounds);
    trial = std::chrono::steady_clock::now() - start;
  }
  std::ranges::sort(trials);
  return kRounds / trials[trials.size() / 2].count();
}

}  // namespace

void spend_cpu(Duration cpu) {
  if (cpu <= 0us) return;
  static const double rounds_per_s = measure_rounds_per_s();
  hash_rounds(static_cast<uint64_t>(rounds_per_s * to_seconds(cpu)));
}

}  // namespace duelcast::synthetic
