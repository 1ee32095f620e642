#include "common/media/h264/paint.h"

#include <fmt/format.h>

#include <algorithm>
#include <cstdlib>

#include "common/media/h264/mask_cache.h"
#include "common/media/h264/vectorised.h"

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

VECTORISED void cover_row(uint8_t* pixels, const uint8_t* covers, int count, uint8_t colour) {
  for (int x = 0; x < count; ++x) pixels[x] = covered(pixels[x], colour, covers[x]);
}

VECTORISED void halve_covers(const uint8_t* upper, const uint8_t* lower, int count, uint8_t* means) {
  for (int x = 0; x < count; ++x)
    means[x] = (upper[2 * x] + upper[2 * x + 1] + lower[2 * x] + lower[2 * x + 1]) / 4;
}

Mask corner_of(int radius, int right, int bottom) {
  return sampled(radius, radius, [&](int x, int y) {
    x -= 8 * radius * (1 - right);
    y -= 8 * radius * (1 - bottom);
    return x * x + y * y > 64 * radius * radius;
  });
}

// Three points on a band, drawn on a grid of 120 by 100.
Mask drawn_crown(int height) {
  const int width = height * 6 / 5;
  return sampled(width, height, [&](int x, int y) {
    const int across = std::abs(x * 15 / width - 60);
    const int down = y * 25 / (2 * height);
    const int top = across < 28 ? across * 48 / 28 : 48 - (across - 28);
    return down >= top && across <= 62 - down / 6 && (down < 76 || down >= 84);
  });
}

}  // namespace

void paint(const Picture& box, int x, const Mask& mask, Colour colour) {
  const int y = (box.height() - mask.height) / 2;
  const int first = std::max(x, 0);
  const int end = std::min(x + mask.width, box.width());
  if (first >= end) return;
  // A colour's pixel takes the mean of four covers, so the mask is padded to whole squares.
  const int left = even(first);
  const int width = even(end + 1) - left;
  Mask rows(width, 3);
  const auto& [luma, blue, red] = box.planes;
  for (int top = even(std::max(y, 0)); top < std::min(y + mask.height, box.height()); top += 2) {
    for (const int row : {top, top + 1}) {
      uint8_t* covers = rows.row(row - top);
      if (row >= y && row < y + mask.height) {
        std::copy_n(mask.row(row - y) + first - x, end - first, covers + first - left);
      } else {
        std::fill_n(covers, width, 0);
      }
      cover_row(luma.row(row) + left, covers, width, colour[0]);
    }
    halve_covers(rows.row(0), rows.row(1), width / 2, rows.row(2));
    cover_row(blue.row(top / 2) + left / 2, rows.row(2), width / 2, colour[1]);
    cover_row(red.row(top / 2) + left / 2, rows.row(2), width / 2, colour[2]);
  }
}

void round_corners(const Picture& box, int radius, Colour outside) {
  radius = even(std::min({radius, box.width() / 2, box.height() / 2}));
  for (int corner = 0; corner < 4; ++corner) {
    const int right = corner % 2;
    const int bottom = corner / 2;
    const Mask mask = cached_mask(fmt::format("corner {} {}", radius, corner),
                                  [&] { return corner_of(radius, right, bottom); });
    paint(box.part({right * (box.width() - radius), bottom * (box.height() - radius), radius, radius}), 0,
          mask, outside);
  }
}

Mask crown(int height) {
  return cached_mask(fmt::format("crown {}", height), [&] { return drawn_crown(height); });
}

}  // namespace duelcast::h264
