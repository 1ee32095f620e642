// Text in the dots of GNU Unifont, which take the fewest bytes in a bridge.
#pragma once

#include <cstdint>
#include <string_view>
#include <vector>

namespace duelcast::h264 {

// A line of text, as columns of 16 dots from left to right. Bit 0 is the top dot.
using Dots = std::vector<uint16_t>;

inline constexpr int kDotsHigh = 16;

// Right-to-left scripts are reordered, and Arabic is joined. Bytes that are not UTF-8 are left out.
Dots typeset(std::string_view text);

}  // namespace duelcast::h264
