#pragma once

#include <string_view>

#include "common/media/h264/picture.h"

namespace duelcast::h264 {

struct Logo {
  static constexpr int kLongestSide = 256;

  // Throws Refusal(malformed) unless it is a PNG file within that size.
  static Logo read(std::string_view png);
  // The same from a cache that all threads share, since each panel of a battle has the one logo.
  static std::shared_ptr<const Logo> cached(std::string_view png);

  // At the left of the box, as large as fits. Gives its width.
  int draw(const Picture& box) const;

  int width = 0;
  int height = 0;
  std::vector<std::array<uint8_t, 4>> rgba;
};

}  // namespace duelcast::h264
