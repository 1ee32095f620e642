#include "common/media/h264/conversion.h"

#include <algorithm>

#include "common/media/h264/scaler.h"
#include "common/media/h264/vectorised.h"

namespace duelcast::h264 {
namespace {

constexpr int kShift = 14;
constexpr int kHalf = 1 << (kShift - 1);

// What U and V, less 128, add to each of Y, U and V, in 16,384ths.
using Matrix = std::array<std::array<int16_t, 2>, 3>;
constexpr Matrix kSame = {{{0, 0}, {16'384, 0}, {0, 16'384}}};
constexpr Matrix kFromBt601 = {{{-1893, -3407}, {16'689, 1878}, {1230, 16'799}}};

uint8_t level(int scaled) { return std::clamp((scaled + kHalf) >> kShift, 0, 255); }

VECTORISED Picture recoloured(const Picture& source, const Form& form) {
  Matrix matrix = form.bt601 ? kFromBt601 : kSame;
  if (form.full_range) {
    for (auto& row : matrix)
      row = {static_cast<int16_t>(row[0] * 224 / 255), static_cast<int16_t>(row[1] * 224 / 255)};
  }
  const int16_t gain = (1 << kShift) * (form.full_range ? 219 : 255) / 255;
  const int black = form.full_range ? 16 << kShift : 0;
  Picture target = Picture::allocate(even(source.width()), even(source.height()));
  const int width = target.width();
  std::vector<int> lift(width);
  for (int y = 0; y < target.height() / 2; ++y) {
    const uint8_t* u = source.planes[1].row(y);
    const uint8_t* v = source.planes[2].row(y);
    const auto part = [u, v](std::array<int16_t, 2> row, int x) {
      return row[0] * static_cast<int16_t>(u[x] - 128) + row[1] * static_cast<int16_t>(v[x] - 128);
    };
    for (size_t i = 1; i < 3; ++i) {
      uint8_t* to = target.planes[i].row(y);
      const auto row = matrix[i];
      for (int x = 0; x < width / 2; ++x) to[x] = level(part(row, x) + (128 << kShift));
    }
    int* added = lift.data();
    for (int x = 0; x < width / 2; ++x) added[2 * x] = added[2 * x + 1] = part(matrix[0], x) + black;
    for (const int line : {2 * y, 2 * y + 1}) {
      const uint8_t* from = source.planes[0].row(line);
      uint8_t* to = target.planes[0].row(line);
      for (int x = 0; x < width; ++x) to[x] = level(from[x] * gain + added[x]);
    }
  }
  return target;
}

// Of an interlaced picture it takes the top field. Pixels become square by shrinking one side.
Picture reshaped(Picture source, const Form& form) {
  const auto shrunk = [](int side, int64_t by, int64_t of) {
    return even(std::min<int64_t>(side, std::max<int64_t>(16, side * by / of)));
  };
  Picture target = Picture::allocate(shrunk(source.width(), form.pixel_width, form.pixel_height),
                                     shrunk(source.height(), form.pixel_height, form.pixel_width));
  if (form.interlaced) {
    for (Plane& plane : source.planes) plane = {plane.data, 2 * plane.stride, plane.width, plane.height / 2};
  }
  stretch(source, target);
  return target;
}

}  // namespace

Picture converted(const Picture& source, const Form& form) {
  const Picture shaped =
      form.interlaced || form.pixel_width != form.pixel_height ? reshaped(source, form) : source;
  return form.full_range || form.bt601 ? recoloured(shaped, form) : shaped;
}

}  // namespace duelcast::h264
