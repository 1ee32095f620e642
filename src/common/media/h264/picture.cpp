#include "common/media/h264/picture.h"

#include <libyuv/planar_functions.h>

#include "common/media/h264/ensure.h"

namespace duelcast::h264 {

Picture Picture::allocate(int width, int height) {
  return over(std::make_shared_for_overwrite<uint8_t[]>(width * height * 3 / 2), width, height);
}

Picture Picture::over(const std::shared_ptr<uint8_t[]>& pixels, int width, int height) {
  const int luma = width * height;
  return {{Plane{pixels.get(), width, width, height},
           Plane{pixels.get() + luma, width / 2, width / 2, height / 2},
           Plane{pixels.get() + luma * 5 / 4, width / 2, width / 2, height / 2}},
          pixels};
}

Picture Picture::part(Rect rect) const {
  ensure(rect.x >= 0 && rect.y >= 0 && rect.width >= 0 && rect.height >= 0 &&
             rect.x + rect.width <= width() && rect.y + rect.height <= height(),
         "a part lies outside its picture");
  Picture part = *this;
  for (size_t i = 0; i < planes.size(); ++i) {
    const int step = i == 0 ? 1 : 2;
    part.planes[i] = {planes[i].row(rect.y / step) + rect.x / step, planes[i].stride, rect.width / step,
                      rect.height / step};
  }
  return part;
}

void Picture::fill(Colour colour) const {
  for (size_t i = 0; i < planes.size(); ++i) {
    libyuv::SetPlane(planes[i].data, planes[i].stride, planes[i].width, planes[i].height, colour[i]);
  }
}

Picture Picture::copy() const {
  Picture copy = allocate(width(), height());
  copy.copy_from(*this);
  return copy;
}

void Picture::copy_from(const Picture& source) const {
  for (size_t i = 0; i < planes.size(); ++i) {
    libyuv::CopyPlane(source.planes[i].data, source.planes[i].stride, planes[i].data, planes[i].stride,
                      planes[i].width, planes[i].height);
  }
}

}  // namespace duelcast::h264
