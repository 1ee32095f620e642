// Brings a host's picture to the mixer's form, in integer arithmetic, so that every CPU gives the same
// pixels.
#pragma once

#include "common/media/h264/picture.h"

namespace duelcast::h264 {

// How a picture departs from progressive, limited-range BT.709 with square pixels.
struct Form {
  bool full_range = false;
  bool bt601 = false;
  bool interlaced = false;
  // A pixel's shape.
  int pixel_width = 1;
  int pixel_height = 1;
};

// The source itself if it needs nothing. The result never has more pixels than the source.
Picture converted(const Picture& source, const Form& form);

}  // namespace duelcast::h264
