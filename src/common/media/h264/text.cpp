#include "common/media/h264/text.h"

#include <algorithm>

namespace duelcast::h264 {

void draw_text(const Picture& box, const Dots& dots, Pen pen) {
  const int width = std::min(pen.width_of(dots), box.width());
  const int height = std::min(pen.height, box.height());
  const int spare = box.width() - width;
  const int left = pen.align == Align::left ? 0 : pen.align == Align::right ? spare : even(spare / 2);
  const Picture line = box.part({left, even((box.height() - height) / 2), width, height});

  // Each pixel takes 2x2 samples, which is exact for dots that are a whole number of half pixels wide.
  std::vector<int> dot_at(2 * std::max(width, height));
  for (int half = 0; half < std::ssize(dot_at); ++half) dot_at[half] = half * 8 / pen.height;
  const auto column_at = [&](int half) -> unsigned {
    return dot_at[half] < std::ssize(dots) ? dots[dot_at[half]] : 0;
  };
  for (size_t i = 0; i < line.planes.size(); ++i) {
    const Plane plane = line.planes[i];
    const int step = i == 0 ? 1 : 2;
    for (int x = 0; x < plane.width; ++x) {
      const unsigned first = column_at(2 * x * step);
      const unsigned second = column_at(2 * x * step + step);
      if ((first | second) == 0) continue;
      const auto inked = [&](int half) {
        return static_cast<int>((first >> dot_at[half] & 1U) + (second >> dot_at[half] & 1U));
      };
      for (int y = 0; y < plane.height; ++y) {
        const int quarters = inked(2 * y * step) + inked(2 * y * step + step);
        plane.row(y)[x] = blend(plane.row(y)[x], pen.colour[i], quarters);
      }
    }
  }
}

}  // namespace duelcast::h264
