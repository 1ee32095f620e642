#include "stage/chunks/pieces.h"

#include <algorithm>
#include <array>
#include <cstring>
#include <ranges>

namespace duelcast::stage {
namespace {

// The weights of a chunk's thirds.
using Row = std::array<uint8_t, Piece::kNeeded>;
constexpr std::array<Row, Piece::kCount> kRows{{{1, 2, 4}, {1, 0, 0}, {0, 1, 0}, {0, 0, 1}, {1, 1, 1}}};

// Of each of the eight bytes.
uint64_t times(uint64_t bytes, uint8_t factor) {
  constexpr uint64_t kTopBits = 0x8080808080808080;
  uint64_t product = 0;
  for (; factor != 0; factor >>= 1U) {
    if ((factor & 1U) != 0) product ^= bytes;
    bytes = (bytes & ~kTopBits) << 1U ^ ((bytes & kTopBits) >> 7U) * 0x1d;
  }
  return product;
}

// A term that is shorter than the sum counts as filled up with zeros.
void add(char* sum, std::string_view term, uint8_t weight) {
  const auto add_all = [&](auto weigh) {
    size_t at = 0;
    for (std::array<uint64_t, 2> words{}; at + sizeof(uint64_t) <= term.size(); at += sizeof(uint64_t)) {
      std::memcpy(words.data(), sum + at, sizeof(uint64_t));
      std::memcpy(&words[1], term.data() + at, sizeof(uint64_t));
      words[0] ^= weigh(words[1]);
      std::memcpy(sum + at, words.data(), sizeof(uint64_t));
    }
    for (; at < term.size(); ++at)
      sum[at] = static_cast<char>(sum[at] ^ weigh(static_cast<uint8_t>(term[at])));
  };
  if (weight == 1) add_all([](uint64_t bytes) { return bytes; });
  if (weight > 1) add_all([weight](uint64_t bytes) { return times(bytes, weight); });
}

size_t third_of(size_t chunk_bytes) { return (chunk_bytes + Piece::kNeeded - 1) / Piece::kNeeded; }

// The weights of the pieces that sum to a third, which is a row of their matrix's inverse.
Row weights_for(size_t third, std::span<const Piece> pieces) {
  const auto at = [&](size_t piece, size_t column) {
    return kRows[pieces[piece % Piece::kNeeded].number][column % Piece::kNeeded];
  };
  Row cofactors{};
  uint64_t determinant = 0;
  for (size_t piece = 0; piece < Piece::kNeeded; ++piece) {
    cofactors[piece] = times(at(piece + 1, third + 1), at(piece + 2, third + 2)) ^
                       times(at(piece + 1, third + 2), at(piece + 2, third + 1));
    determinant ^= times(at(piece, third), cofactors[piece]);
  }
  uint8_t inverse = 1;
  while (times(determinant, inverse) != 1) ++inverse;
  for (uint8_t& weight : cofactors) weight = times(weight, inverse);
  return cofactors;
}

}  // namespace

Piece Piece::of(const Bytes& chunk, uint8_t number) {
  const size_t size = third_of(chunk.size());
  const auto third = [&](size_t place) {
    const size_t from = std::min(place * size, chunk.size());
    return chunk.slice(from, std::min(size, chunk.size() - from));
  };
  const auto chunk_bytes = static_cast<uint32_t>(chunk.size());
  if (number >= 1 && number <= kNeeded) return {number, chunk_bytes, third(number - 1)};
  std::string sum(size, '\0');
  for (size_t place = 0; place < kNeeded; ++place)
    add(sum.data(), third(place).view(), kRows.at(number)[place]);
  return {number, chunk_bytes, Bytes(std::move(sum))};
}

Bytes join(std::span<const Piece> pieces) {
  const size_t size = third_of(pieces.front().chunk_bytes);
  size_t carried = 0;
  for (const Piece& piece : pieces) {
    if (piece.number >= Piece::kCount || piece.bytes.size() > size ||
        std::ranges::count(pieces, piece.number, &Piece::number) > 1)
      return {};
    carried += piece.bytes.size();
  }
  if (carried < pieces.front().chunk_bytes) return {};
  std::string chunk(Piece::kNeeded * size, '\0');
  for (size_t third = 0; third < Piece::kNeeded; ++third) {
    const Row weights = weights_for(third, pieces);
    for (size_t piece = 0; piece < Piece::kNeeded; ++piece)
      add(chunk.data() + third * size, pieces[piece].bytes.view(), weights[piece]);
  }
  chunk.resize(pieces.front().chunk_bytes);
  return Bytes(std::move(chunk));
}

}  // namespace duelcast::stage
