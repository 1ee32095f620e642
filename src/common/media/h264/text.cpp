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
  const auto inked = [&](int half_x, int half_y) {
    const size_t column = half_x * 8 / pen.height;
    return column < dots.size() ? (dots[column] >> (half_y * 8 / pen.height)) & 1 : 0;
  };
  for (size_t i = 0; i < line.planes.size(); ++i) {
    const Plane& plane = line.planes[i];
    const int step = i == 0 ? 1 : 2;
    for (int y = 0; y < plane.height; ++y) {
      for (int x = 0; x < plane.width; ++x) {
        const int x0 = 2 * x * step;
        const int y0 = 2 * y * step;
        const int quarters =
            inked(x0, y0) + inked(x0 + step, y0) + inked(x0, y0 + step) + inked(x0 + step, y0 + step);
        plane.row(y)[x] = blend(plane.row(y)[x], pen.colour[i], quarters);
      }
    }
  }
}

}  // namespace duelcast::h264
