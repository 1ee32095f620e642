#include "ingest/media/nal_units.h"

#include <algorithm>
#include <cstring>

namespace duelcast::ingest {

size_t prefix_bytes_of(const AVCodecParameters& video) {
  return video.extradata_size > 4 && video.extradata[0] == 1 ? (video.extradata[4] & 3) + 1 : 0;
}

std::string_view take_unit(std::string_view& rest, size_t prefix_bytes) {
  using h264::kStartCode;
  size_t size = 0;
  if (prefix_bytes == 0) {
    const void* next = memmem(rest.data(), rest.size(), kStartCode.data(), kStartCode.size());
    size = next != nullptr ? static_cast<const char*>(next) - rest.data() : rest.size();
  }
  for (const char byte : rest.substr(0, prefix_bytes)) size = size << 8 | static_cast<uint8_t>(byte);
  rest.remove_prefix(std::min(prefix_bytes, rest.size()));
  const std::string_view unit = rest.substr(0, size);
  rest.remove_prefix(std::min(unit.size() + (prefix_bytes == 0 ? kStartCode.size() : 0), rest.size()));
  return unit;
}

h264::Units units_in_header(const AVCodecParameters& video) {
  std::string_view rest(reinterpret_cast<const char*>(video.extradata), video.extradata_size);
  h264::Units units;
  if (prefix_bytes_of(video) == 0) {
    while (!rest.empty()) units.push_back(take_unit(rest, 0));
    return units;
  }
  // An AVCDecoderConfigurationRecord ends in a counted list of SPSs, and one of PPSs.
  rest.remove_prefix(5);
  for (const unsigned mask : {0x1fU, 0xffU}) {
    if (rest.empty()) break;
    unsigned count = static_cast<uint8_t>(rest[0]) & mask;
    for (rest.remove_prefix(1); count > 0; --count) units.push_back(take_unit(rest, 2));
  }
  return units;
}

}  // namespace duelcast::ingest
