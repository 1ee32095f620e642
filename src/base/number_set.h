#pragma once

#include <algorithm>
#include <bit>
#include <vector>

#include "base/wire.h"

namespace duelcast {

// A set of numbers, as bits. It keeps only the words in which one is set, in memory and in its encoding.
struct NumberSet {
  static constexpr uint64_t kWord = 64;
  struct Word {
    uint64_t place = 0;
    uint64_t bits = 0;

    bool operator==(const Word&) const = default;
  };

  bool has(uint64_t number) const { return (bits_at(number / kWord) & bit_of(number)) != 0; }
  uint64_t size() const {
    uint64_t all = 0;
    for (const Word& word : words) all += std::popcount(word.bits);
    return all;
  }

  void add(uint64_t number) { add_bits({number / kWord, bit_of(number)}); }
  // Those from `first` to `last`, if there are any.
  void add(uint64_t first, uint64_t last) {
    for (; first <= last; first = (first / kWord + 1) * kWord) {
      const uint64_t beyond = last / kWord == first / kWord ? (bit_of(last) << 1U) : 0;
      add_bits({first / kWord, beyond - bit_of(first)});
    }
  }
  void add(const NumberSet& more) {
    for (const Word& word : more.words) add_bits(word);
  }
  void remove(uint64_t number) { remove_bits({number / kWord, bit_of(number)}); }
  void remove(const NumberSet& some) {
    for (const Word& word : some.words) remove_bits(word);
  }

  bool operator==(const NumberSet&) const = default;

  // A count, and for each word the places that it skips and its bits.
  void write(wire::Writer& writer) const {
    writer.put<uint64_t>(words.size());
    uint64_t next = 0;
    for (const Word& word : words) {
      writer.put(word.place - std::exchange(next, word.place + 1));
      writer.put_raw(&word.bits, sizeof word.bits);
    }
  }
  void read(wire::Reader& reader) {
    words.clear();
    for (uint64_t left = reader.get<uint64_t>(), place = 0; left > 0; --left, ++place) {
      place += reader.get<uint64_t>();
      add_bits({place, std::bit_cast<uint64_t>(reader.get<int64_t>())});
    }
  }

  // In the order of their places.
  std::vector<Word> words{};

 private:
  static uint64_t bit_of(uint64_t number) { return uint64_t{1} << (number % kWord); }
  // Of the first word at that place or later. Few sets have gaps, so that is mostly the place itself.
  size_t index_of(uint64_t place) const {
    if (place < words.size() && words[place].place == place) return place;
    return std::ranges::lower_bound(words, place, {}, &Word::place) - words.begin();
  }
  uint64_t bits_at(uint64_t place) const {
    const size_t index = index_of(place);
    return index < words.size() && words[index].place == place ? words[index].bits : 0;
  }
  void add_bits(const Word& more) {
    const auto at = words.begin() + static_cast<ptrdiff_t>(index_of(more.place));
    if (at != words.end() && at->place == more.place) {
      at->bits |= more.bits;
    } else if (more.bits != 0) {
      words.insert(at, more);
    }
  }
  void remove_bits(const Word& some) {
    const auto at = words.begin() + static_cast<ptrdiff_t>(index_of(some.place));
    if (at == words.end() || at->place != some.place) return;
    at->bits &= ~some.bits;
    if (at->bits == 0) words.erase(at);
  }
};

}  // namespace duelcast
