// Scaling that gives the same pixels on every CPU. libyuv's own scaler does not at most ratios, so this one
// takes from it only steps with one exact answer: the mean of 2x2 pixels, a blend of two rows, and
// transposing.
#pragma once

#include "common/media/h264/picture.h"

namespace duelcast::h264 {

// Half as wide and high, rounded down to even numbers.
Picture halved(const Picture& source);

class VectorStretcher;

// Stretches pictures of one size to another, with a plan that it makes once.
class Stretcher {
 public:
  Stretcher(const Picture& like, Rect to);

  void stretch(const Picture& source, const Picture& target) const;

 private:
  // For luma and for chroma. Either may be null.
  std::array<std::shared_ptr<const VectorStretcher>, 2> vectors_;
};

// Fills `target` with all of `source`, whatever their shapes.
void stretch(const Picture& source, const Picture& target);

// The largest part of `source` that has the shape of `target`: the middle, but higher, where heads are.
Rect part_that_fills(Rect source, Rect target);

// Fills `target` with that part. It is bilinear, so a source of more than twice the size should be halved
// first.
void scale_to_fill(const Picture& source, const Picture& target);

// Fills each square of the picture's grid, as far as it lies in `rect`, with its mean colour.
void make_mosaic(const Picture& picture, Rect rect, int side);

}  // namespace duelcast::h264
