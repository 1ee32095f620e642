// Numbers in network order, as STUN, RTP and RTCP have them. No read here can leave its input.
#pragma once

#include <cstdint>
#include <string>
#include <string_view>

namespace duelcast::webrtc {

// Bytes beyond the end read as 0.
inline uint32_t number_at(std::string_view bytes, size_t at, size_t size) {
  uint32_t number = 0;
  for (size_t place = at; place < at + size; ++place)
    number = number << 8U | (place < bytes.size() ? static_cast<uint8_t>(bytes[place]) : 0U);
  return number;
}

// Empty beyond the end.
inline std::string_view part_of(std::string_view bytes, size_t at, size_t size = std::string_view::npos) {
  return at < bytes.size() ? bytes.substr(at, size) : std::string_view();
}

inline void append(std::string& bytes, uint64_t number, size_t size) {
  while (size-- > 0) bytes.push_back(static_cast<char>(number >> (8 * size)));
}

inline size_t padded(size_t size) { return (size + 3) / 4 * 4; }

// The count that ends in these 16 bits and is nearest to `near`.
inline int64_t unwrap(int64_t near, uint16_t low) {
  return near + static_cast<int16_t>(low - static_cast<uint16_t>(near));
}

}  // namespace duelcast::webrtc
