#pragma once

#include <absl/container/btree_map.h>

#include <bit>
#include <cstdint>

namespace duelcast {

// A set of numbers, as bits. It keeps only the words in which one is set, in memory and in its encoding.
struct NumberSet {
  static constexpr uint64_t kWord = 64;

  bool has(uint64_t number) const {
    const auto found = words.find(number / kWord);
    return found != words.end() && (found->second & bit_of(number)) != 0;
  }
  uint64_t size() const {
    uint64_t all = 0;
    for (const auto& [place, bits] : words) all += std::popcount(bits);
    return all;
  }

  void add(uint64_t number) { words[number / kWord] |= bit_of(number); }
  // Those from `first` to `last`, if there are any.
  void add(uint64_t first, uint64_t last) {
    for (; first <= last; first = (first / kWord + 1) * kWord) {
      const uint64_t beyond = last / kWord == first / kWord ? (bit_of(last) << 1U) : 0;
      words[first / kWord] |= beyond - bit_of(first);
    }
  }
  void add(const NumberSet& more) {
    for (const auto& [place, bits] : more.words) words[place] |= bits;
  }
  void remove(uint64_t number) { remove_bits(number / kWord, bit_of(number)); }
  void remove(const NumberSet& some) {
    for (const auto& [place, bits] : some.words) remove_bits(place, bits);
  }

  bool operator==(const NumberSet&) const = default;

  absl::btree_map<uint64_t, uint64_t> words{};

 private:
  static uint64_t bit_of(uint64_t number) { return uint64_t{1} << (number % kWord); }
  void remove_bits(uint64_t place, uint64_t bits) {
    const auto found = words.find(place);
    if (found == words.end()) return;
    found->second &= ~bits;
    if (found->second == 0) words.erase(found);
  }
};

}  // namespace duelcast
