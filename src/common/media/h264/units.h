// The NAL units of a host's frames, which are in Annex B, and the rules for them that need no decoder.
// What breaks one throws Refusal(malformed).
#pragma once

#include <cstdint>
#include <vector>

#include "common/media/h264/headers.h"

namespace duelcast::h264 {

inline constexpr std::string_view kStartCode("\0\0\1", 3);
inline constexpr int kSliceUnit = 1;
inline constexpr int kIdrUnit = 5;
inline constexpr int kSeiUnit = 6;
inline constexpr int kSpsUnit = 7;
inline constexpr int kPpsUnit = 8;

using Units = std::vector<std::string_view>;

void require(bool holds, const char* problem);

inline int type_of(std::string_view unit) { return unit.empty() ? 0 : unit[0] & 0x1f; }
Units units_of(std::string_view frame);
// Without their trailing zeros.
Units of_types(const Units& units, std::initializer_list<int> types);

// The parameter sets that a keyframe lists beside those of its picture. Chromium's encoder repeats those of
// every size that it has had. They are left out, so no later frame can have another size.
class SpareSets {
 public:
  SpareSets() = default;
  explicit SpareSets(std::string_view keyframe);

  Units left_out_of(Units units) const;

 private:
  std::vector<uint64_t> ids_;
};

// Frames that begin with a keyframe. With a single SPS, the size that the first claims holds for them all.
void check_units(const std::vector<std::string_view>& frames);
// The rules for the units of any one frame.
void check_frame(const Units& units);
Headers headers_of(std::string_view keyframe);
void check_format(const Headers& headers);

}  // namespace duelcast::h264
