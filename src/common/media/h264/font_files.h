// The fonts that are built into the program, so that every mixer draws the same pixels for any name.
#pragma once

#include <span>
#include <string_view>

namespace duelcast::h264 {

// The best first. The last two are GNU Unifont, which has every character: its Basic Multilingual Plane, and
// the planes above, where emoji are.
std::span<const std::string_view> font_files();

}  // namespace duelcast::h264
