// Two H.264 decoders that share no code. Each takes parameter sets in Annex B, and frames whose units have
// length prefixes. Any sign of damage fails the test.
#pragma once

#include <string>

#include "common/media/h264/picture.h"

namespace duelcast::h264 {

Clip decode_with_ffmpeg(const std::string& parameter_sets, const std::vector<std::string>& frames);
Clip decode_with_openh264(const std::string& parameter_sets, const std::vector<std::string>& frames);

}  // namespace duelcast::h264
