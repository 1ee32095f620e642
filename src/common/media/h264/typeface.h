// Lines of smooth text in any script. HarfBuzz shapes them and FreeType draws them, both in integers.
#pragma once

#include <string_view>

#include "common/media/h264/paint.h"

namespace duelcast::h264 {

// A line in letters of `size` pixels, whose capitals stand across the mask's middle. One that is wider than
// `room` loses its end, which for Hebrew or Arabic is on the left. Controls and broken bytes are left out.
Mask set_line(std::string_view text, int size, int room = 4096);

}  // namespace duelcast::h264
