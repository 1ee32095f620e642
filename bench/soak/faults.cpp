#include "faults.h"

#include <fmt/format.h>

#include <algorithm>
#include <array>
#include <random>
#include <vector>

namespace duelcast::bench {
namespace {

constexpr double kGapS = 12;
constexpr std::array kRoles = {"edge", "mixer", "tally", "other"};

}  // namespace

std::string random_faults(double duration_s, uint64_t seed) {
  std::mt19937_64 random(seed);
  const auto between = [&](double low, double high) {
    return std::uniform_real_distribution(low, high)(random);
  };
  const auto outage = [&](const char* kind, const char* role, const std::string& more) {
    return fmt::format("kind = '{}'\nrole = '{}'\nfor_s = {:.2f}\n{}\n", kind, role, between(0.2, 6), more);
  };
  const auto count = static_cast<size_t>(duration_s / kGapS) - 1;

  std::vector<std::string> faults;
  for (const char* role : kRoles) {
    for (const char* disk : {"intact", "old", "empty"}) {
      faults.push_back(outage("restart", role, fmt::format("disk = '{}'", disk)));
    }
  }
  while (faults.size() + kRoles.size() < count) {
    const char* kind = random() % 2 == 0 ? "pause" : "cut";
    const char* role = kRoles[random() % kRoles.size()];
    faults.push_back(outage(kind, role, random() % 2 == 0 ? "pick = 'one'" : "pick = 'minority'"));
  }
  std::ranges::shuffle(faults, random);
  // A kill moves load for good, so the kills come before the judged time.
  for (const char* role : kRoles) {
    faults.insert(faults.begin(), fmt::format("kind = 'kill'\nrole = '{}'\n", role));
  }

  std::string events;
  for (size_t i = 0; i < std::min(count, faults.size()); ++i) {
    const double at_s = kGapS * static_cast<double>(i + 1) + between(0, 2);
    events += fmt::format("\n[[event]]\nat_s = {:.2f}\n{}", at_s, faults[i]);
  }
  return events;
}

}  // namespace duelcast::bench
