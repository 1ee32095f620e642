#include "stage/chunks/pieces.h"

#include <gtest/gtest.h>

#include <algorithm>
#include <array>
#include <random>

namespace duelcast::stage {
namespace {

Bytes noise(size_t size) {
  std::string bytes(size, '\0');
  std::ranges::generate(bytes, std::mt19937(size));
  return Bytes(bytes);
}

TEST(Pieces, AnyThreeInAnyOrderGiveTheChunkBack) {
  for (const size_t size : {1, 2, 3, 4, 23, 24, 25, 2375, 80'000}) {
    const Bytes chunk = noise(size);
    std::array<uint8_t, Piece::kCount> numbers{0, 1, 2, 3, 4};
    do {
      const std::array pieces{Piece::of(chunk, numbers[0]), Piece::of(chunk, numbers[1]),
                              Piece::of(chunk, numbers[2])};
      ASSERT_LE(pieces[0].bytes.size(), size / 3 + 1);
      ASSERT_TRUE(join(pieces) == chunk) << size;
    } while (std::ranges::next_permutation(numbers).found);
  }
}

TEST(Pieces, ThatFitNoChunkGiveNothing) {
  const Bytes chunk = noise(100);
  const Piece first = Piece::of(chunk, 0);
  const Piece second = Piece::of(chunk, 4);
  for (const Piece& third : {first, Piece{5, 100, first.bytes}, Piece::of(noise(200), 1)})
    EXPECT_TRUE(join(std::array{first, second, third}).empty());
  EXPECT_TRUE(join(std::array{Piece{1, UINT32_MAX, first.bytes}, first, second}).empty());
}

}  // namespace
}  // namespace duelcast::stage
