#include "check/promises.h"

#include <fmt/format.h>

namespace duelcast::check {
namespace {

constexpr size_t kExamples = 5;

}  // namespace

std::string_view name_of(Promise promise) {
  static constexpr auto kNames = std::to_array<std::string_view>(
      {"votes", "bar_monotonic", "bar_fresh", "gapless", "switch", "identical", "bitrate"});
  return kNames[static_cast<size_t>(promise)];
}

void Scores::violate(Promise promise, std::string example, uint64_t times) {
  Score& score = (*this)[promise];
  score.violations += times;
  if (score.examples.size() < kExamples) score.examples.push_back(std::move(example));
}

void Scores::excuse(Promise promise, Excuse cause, uint64_t times) {
  (*this)[promise].excused += times;
  (*this)[promise].excuses[static_cast<size_t>(cause)] += times;
}

void Scores::merge(const Scores& other) {
  for (size_t cause = 0; cause < left_out.size(); ++cause) left_out[cause] += other.left_out[cause];
  for (const Promise promise : kPromises) {
    Score& score = (*this)[promise];
    score.checked += other[promise].checked;
    score.violations += other[promise].violations;
    for (size_t cause = 0; cause < score.excuses.size(); ++cause) {
      excuse(promise, static_cast<Excuse>(cause), other[promise].excuses[cause]);
    }
    for (const std::string& example : other[promise].examples) {
      if (score.examples.size() < kExamples) score.examples.push_back(example);
    }
  }
}

uint64_t Scores::violations() const {
  uint64_t total = 0;
  for (const Score& score : by_promise) total += score.violations;
  return total;
}

std::string Scores::examples() const {
  std::string text;
  for (const Promise promise : kPromises) {
    for (const std::string& example : (*this)[promise].examples) {
      text += fmt::format("{}: {}\n", name_of(promise), example);
    }
  }
  return text;
}

}  // namespace duelcast::check
