#pragma once

#include "common/media/h264/lean/core.h"

namespace duelcast::h264::lean {

// A frame with its memory. The pixels are not set.
class OwnedFrame : public Frame {
 public:
  OwnedFrame() = default;
  // In macroblocks.
  OwnedFrame(int columns, int rows);

  // With pixels of its own.
  Picture picture() const;

 private:
  std::unique_ptr<uint8_t[]> memory_;
};

// The part from that row of macroblocks on.
Frame rows_from(const Frame& frame, int row);
// Copies a frame that is as wide, but not its lower margin.
void copy_to_top(const Frame& frame, const Frame& top);

}  // namespace duelcast::h264::lean
