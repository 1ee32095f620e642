#include "common/media/h264/test_picture.h"

#include <cstdlib>
#include <cstring>

#include "common/media/h264/geometry.h"
#include "common/media/h264/text.h"

namespace duelcast::h264 {
namespace {

// From 0 up to `limit` and back again.
int bounce(uint64_t distance, int limit) {
  return limit - std::abs(static_cast<int>(distance % (2 * limit)) - limit);
}

// Soft diagonal bands that drift sideways.
void draw_bands(const Plane& luma, int brightness, uint64_t frame) {
  std::vector<uint8_t> wave(luma.width + luma.height);
  for (size_t x = 0; x < wave.size(); ++x)
    wave[x] = brightness - 24 + bounce(x * 180 / luma.width + frame, 32);
  for (int y = 0; y < luma.height; ++y) std::memcpy(luma.row(y), &wave[y], luma.width);
}

}  // namespace

Picture test_picture(int width, int height, HostNumber host, uint64_t frame) {
  const Colour colour = kSeatColours[host % kSeats];
  Picture picture = Picture::allocate(width, height);
  picture.fill(colour);
  draw_bands(picture.planes[0], colour[0], frame);

  const int side = even(width / 8);
  const uint64_t distance = (frame + 40 * host) * width / 90;
  picture.part({even(bounce(distance, width - side)), even(bounce(distance, height - side)), side, side})
      .fill(dimmed(colour));

  const int line = std::max(8, width / 96 * 8);
  const int top = even(height / 2) - 2 * line;
  draw_text(picture.part({0, top, width, 3 * line}), typeset(std::to_string(host)),
            {.height = 3 * line, .align = Align::centre});
  draw_text(picture.part({0, top + 3 * line, width, line}), typeset(std::to_string(frame)),
            {.height = line, .align = Align::centre});
  return picture;
}

}  // namespace duelcast::h264
