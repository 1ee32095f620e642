#include "check/promises.h"

#include <absl/strings/str_split.h>
#include <fmt/format.h>

namespace duelcast::check {
namespace {

constexpr size_t kExamples = 5;

std::string without_numbers(const std::string& text) {
  std::string kind;
  for (const absl::string_view word : absl::StrSplit(text, ' ')) {
    if (!kind.empty()) kind += ' ';
    kind += word.find_first_of("0123456789") == absl::string_view::npos ? std::string(word) : "#";
  }
  return kind;
}

}  // namespace

std::string_view name_of(Promise promise) {
  static constexpr auto kNames = std::to_array<std::string_view>(
      {"votes", "bar_monotonic", "bar_fresh", "gapless", "switch", "identical", "bitrate"});
  return kNames[static_cast<size_t>(promise)];
}

void Spread::add(const Place& place, uint64_t times) {
  count += times;
  if (place.battle) battles[*place.battle] += times;
  if (place.edge) edges[*place.edge] += times;
  if (place.at == 0) return;
  seconds[place.at / 1000] += times;
  spots[{place.at / 1000, place.edge, place.edge ? std::nullopt : place.battle}] += times;
}

void Spread::merge(const Spread& other) {
  count += other.count;
  if (example.empty()) example = other.example;
  for (const auto& [battle, times] : other.battles) battles[battle] += times;
  for (const auto& [second, times] : other.seconds) seconds[second] += times;
  for (const auto& [edge, times] : other.edges) edges[edge] += times;
  for (const auto& [spot, times] : other.spots) spots[spot] += times;
}

void Scores::violate(Promise promise, std::string example, uint64_t times, const Place& place) {
  Score& score = (*this)[promise];
  score.violations += times;
  Spread& spread = score.kinds[without_numbers(example)];
  spread.add(place, times);
  if (spread.example.empty()) spread.example = example;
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
    for (const auto& [kind, spread] : other[promise].kinds) score.kinds[kind].merge(spread);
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
