// Of a chunk's SEI only the timing matters, which may say that a frame is interlaced. Cameras' own messages
// are often malformed, and the decoder would take that for damage.
#pragma once

#include <optional>
#include <string>

namespace duelcast::h264 {

// A NAL unit with nothing but this SEI unit's timing message, if it has a whole one.
std::optional<std::string> timing_unit(std::string_view unit);

// How many reference frames after its own the picture is whole, if this SEI unit marks a recovery point.
std::optional<size_t> recovery_count(std::string_view unit);

}  // namespace duelcast::h264
