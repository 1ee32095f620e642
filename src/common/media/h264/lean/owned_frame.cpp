#include "common/media/h264/lean/owned_frame.h"

#include <libyuv/convert.h>

#include <cstring>

namespace duelcast::h264::lean {

OwnedFrame::OwnedFrame(int columns, int rows) : Frame{.width = 16 * columns, .height = 16 * rows} {
  constexpr int kCacheLine = 64;
  // An odd number of lines, so that the rows of a macroblock spread over the cache.
  stride = ((width + 2 * kSideMargin + kCacheLine - 1) / kCacheLine | 1) * kCacheLine;
  const ptrdiff_t luma_bytes = (height + 2 * kMarginRows) * stride;
  memory_ = std::make_unique_for_overwrite<uint8_t[]>(luma_bytes * 3 / 2);
  luma = memory_.get() + kMarginRows * stride + kSideMargin;
  chroma = memory_.get() + luma_bytes + kMarginRows / 2 * stride + kSideMargin;
}

Picture OwnedFrame::picture() const {
  Picture copy = Picture::allocate(width, height);
  const auto [y, u, v] = copy.planes;
  libyuv::NV12ToI420(luma, stride, chroma, stride, y.data, y.stride, u.data, u.stride, v.data, v.stride,
                     width, height);
  return copy;
}

Frame rows_from(const Frame& frame, int row) {
  const auto [luma, chroma, stride, width, height] = frame;
  return {luma + 16 * row * stride, chroma + 8 * row * stride, stride, width, height - 16 * row};
}

void copy_to_top(const Frame& frame, const Frame& top) {
  const auto copy = [&](uint8_t* to, const uint8_t* from, int rows_apart) {
    const ptrdiff_t margin = Frame::kMarginRows / rows_apart * top.stride + Frame::kSideMargin;
    std::memcpy(to - margin, from - margin, (Frame::kMarginRows + top.height) / rows_apart * top.stride);
  };
  copy(frame.luma, top.luma, 1);
  copy(frame.chroma, top.chroma, 2);
}

}  // namespace duelcast::h264::lean
