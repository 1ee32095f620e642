#include "common/media/h264/paint.h"

#include <algorithm>
#include <cstdlib>

namespace duelcast::h264 {
namespace {

// Each pixel takes 4x4 samples. `inside` gets their places in eighths of a pixel.
Mask sampled(int width, int height, const auto& inside) {
  Mask mask(width, height);
  for (int y = 0; y < height; ++y) {
    for (int x = 0; x < width; ++x) {
      int count = 0;
      for (int at = 0; at < 16; ++at) count += inside(8 * x + 1 + at % 4 * 2, 8 * y + 1 + at / 4 * 2) ? 1 : 0;
      mask.row(y)[x] = count * 255 / 16;
    }
  }
  return mask;
}

}  // namespace

void paint(const Picture& box, int x, const Mask& mask, Colour colour) {
  const int y = (box.height() - mask.height) / 2;
  const auto cover_at = [&](int column, int row) {
    const bool inside = column >= x && column < x + mask.width && row >= y && row < y + mask.height;
    return inside ? mask.row(row - y)[column - x] : 0;
  };
  const auto& [luma, blue, red] = box.planes;
  for (int row = even(std::max(y, 0)); row < std::min(y + mask.height, box.height()); row += 2) {
    for (int column = even(std::max(x, 0)); column < std::min(x + mask.width, box.width()); column += 2) {
      int sum = 0;
      for (int at = 0; at < 4; ++at) {
        const int cover = cover_at(column + at % 2, row + at / 2);
        uint8_t& pixel = luma.row(row + at / 2)[column + at % 2];
        pixel = covered(pixel, colour[0], cover);
        sum += cover;
      }
      blue.row(row / 2)[column / 2] = covered(blue.row(row / 2)[column / 2], colour[1], sum / 4);
      red.row(row / 2)[column / 2] = covered(red.row(row / 2)[column / 2], colour[2], sum / 4);
    }
  }
}

void round_corners(const Picture& box, int radius, Colour outside) {
  radius = even(std::min({radius, box.width() / 2, box.height() / 2}));
  for (int corner = 0; corner < 4; ++corner) {
    const int right = corner % 2;
    const int bottom = corner / 2;
    const Mask mask = sampled(radius, radius, [&](int x, int y) {
      x -= 8 * radius * (1 - right);
      y -= 8 * radius * (1 - bottom);
      return x * x + y * y > 64 * radius * radius;
    });
    paint(box.part({right * (box.width() - radius), bottom * (box.height() - radius), radius, radius}), 0,
          mask, outside);
  }
}

// Three points on a band, drawn on a grid of 120 by 100.
Mask crown(int height) {
  const int width = height * 6 / 5;
  return sampled(width, height, [&](int x, int y) {
    const int across = std::abs(x * 15 / width - 60);
    const int down = y * 25 / (2 * height);
    const int top = across < 28 ? across * 48 / 28 : 48 - (across - 28);
    return down >= top && across <= 62 - down / 6 && (down < 76 || down >= 84);
  });
}

}  // namespace duelcast::h264
