// Reads H.264's headers without FFmpeg, which no node may run on a host's bytes in its own process.
#pragma once

#include <string_view>

namespace duelcast::h264 {

// What a chunk's headers say of its first picture. The width is 0 if they are damaged.
struct Headers {
  int width = 0;
  int height = 0;
  // Before cropping.
  int coded_width = 0;
  int coded_height = 0;
  bool is_8_bit_420 = false;
  bool is_field = false;
  // By the SPS, so for all frames that use it.
  bool is_progressive = false;
};

// Of two NAL units: a slice, and the SPS that it uses.
Headers read_headers(std::string_view sps, std::string_view slice);

}  // namespace duelcast::h264
