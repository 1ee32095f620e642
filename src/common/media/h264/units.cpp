#include "common/media/h264/units.h"

#include <fmt/format.h>

#include <algorithm>
#include <array>
#include <bit>
#include <cstring>
#include <optional>

#include "base/error.h"

namespace duelcast::h264 {
namespace {

constexpr int kMinSide = 16;
constexpr int kMaxSide = 1280;
constexpr int kMaxPixels = 720 * 1280;
// Slices may overlap, so their number bounds the work of decoding a frame.
constexpr size_t kMaxSlices = 16;
// FFmpeg spends 4 KB on each unit, and fills 170 KB of tables for each PPS.
constexpr size_t kMaxUnits = 64;
constexpr size_t kMaxParameterSets = 16;

// The number at that place among those in Exp-Golomb code from byte `from` on.
uint64_t number_in(std::string_view unit, size_t from, int place) {
  uint64_t bits = 0;
  for (size_t at = from; at < from + 8; ++at)
    bits = bits << 8 | (at < unit.size() ? static_cast<uint8_t>(unit[at]) : 0);
  const auto length = [&] { return std::min(2 * std::countl_zero(bits) + 1, 63); };
  for (; place > 0; --place) bits <<= length();
  return (bits >> (64 - length())) - 1;
}

// Of an SPS, or of the SPS that a PPS belongs to.
uint64_t sps_id(std::string_view unit) {
  return type_of(unit) == kSpsUnit ? number_in(unit, 4, 0) : number_in(unit, 1, 1);
}

// Its first macroblock is number 0.
bool begins_picture(std::string_view slice) { return slice.size() > 1 && (slice[1] & 0x80) != 0; }

// Or npos. It tries 16 places at once, and takes as long whatever the bytes are.
size_t next_start_code(std::string_view bytes) {
  using Sixteen = char __attribute__((vector_size(16)));
  const auto from = [&](size_t at) {
    Sixteen sixteen;
    std::memcpy(&sixteen, &bytes[at], sizeof sixteen);
    return sixteen;
  };
  size_t at = 0;
  for (; at + sizeof(Sixteen) + 2 <= bytes.size(); at += sizeof(Sixteen)) {
    const auto found =
        std::bit_cast<std::array<uint64_t, 2>>((from(at) | from(at + 1) | (from(at + 2) ^ 1)) == 0);
    if ((found[0] | found[1]) != 0) break;
  }
  return bytes.find(kStartCode, at);
}

}  // namespace

void require(bool holds, const char* problem) {
  if (!holds) throw Refusal(Code::malformed, problem);
}

Units units_of(std::string_view frame) {
  require(
      frame.starts_with(kStartCode) || (frame.starts_with('\0') && frame.substr(1).starts_with(kStartCode)),
      "a frame must begin with a start code");
  Units units;
  for (frame.remove_prefix(frame.find(kStartCode)); !frame.empty();) {
    require(units.size() < kMaxUnits, "a frame may have 64 NAL units at most");
    frame.remove_prefix(kStartCode.size());
    units.push_back(frame.substr(0, next_start_code(frame)));
    frame.remove_prefix(units.back().size());
  }
  return units;
}

Units of_types(const Units& units, std::initializer_list<int> types) {
  Units found;
  for (const std::string_view unit : units) {
    if (std::ranges::count(types, type_of(unit)) > 0)
      found.push_back(unit.substr(0, unit.find_last_not_of('\0') + 1));
  }
  return found;
}

SpareSets::SpareSets(std::string_view keyframe) {
  const Units units = units_of(keyframe);
  const Units all = of_types(units, {kSpsUnit});
  const Units slices = of_types(units, {kIdrUnit});
  if (all.size() < 2 || slices.empty()) return;
  std::optional<uint64_t> used;
  for (const std::string_view pps : of_types(units, {kPpsUnit})) {
    if (number_in(pps, 1, 0) == number_in(slices[0], 1, 2)) used = sps_id(pps);
  }
  for (const std::string_view sps : all) {
    if (used && sps_id(sps) != *used) ids_.push_back(sps_id(sps));
  }
}

Units SpareSets::left_out_of(Units units) const {
  std::erase_if(units, [this](std::string_view unit) {
    return (type_of(unit) == kSpsUnit || type_of(unit) == kPpsUnit) &&
           std::ranges::count(ids_, sps_id(unit)) > 0;
  });
  return units;
}

void check_units(const std::vector<std::string_view>& frames) {
  const SpareSets spare(frames[0]);
  const Units opening = spare.left_out_of(units_of(frames[0]));
  const Units first = of_types(opening, {kSpsUnit});
  require(!first.empty() && !of_types(opening, {kIdrUnit}).empty(),
          "a chunk must start with an SPS, a PPS and an IDR frame, in Annex B");
  for (const std::string_view frame : frames) {
    const Units units = units_of(frame);
    check_frame(units);
    for (const std::string_view sps : of_types(spare.left_out_of(units), {kSpsUnit})) {
      require(sps == first[0], "the SPS must not change within a chunk");
    }
  }
}

void check_frame(const Units& units) {
  require(of_types(units, {kSpsUnit, kPpsUnit}).size() <= kMaxParameterSets,
          "a frame may have 16 parameter sets at most");
  const Units slices = of_types(units, {kSliceUnit, kIdrUnit});
  require(slices.size() <= kMaxSlices, "a frame may have 16 slices at most");
  require(std::ranges::count_if(slices, begins_picture) == 1,
          "each frame must hold one whole picture, with any headers before it");
}

Headers headers_of(std::string_view keyframe) {
  std::string_view sps;
  std::vector<uint64_t> its_pps;
  for (const std::string_view unit : SpareSets(keyframe).left_out_of(units_of(keyframe))) {
    const int type = type_of(unit);
    if (type == kSpsUnit) sps = unit;
    if (type == kPpsUnit && !sps.empty() && sps_id(unit) == sps_id(sps))
      its_pps.push_back(number_in(unit, 1, 0));
    if (type == kIdrUnit || type == kSliceUnit)
      return std::ranges::count(its_pps, number_in(unit, 1, 2)) > 0 ? read_headers(sps, unit) : Headers();
  }
  return {};
}

void check_format(const Headers& headers) {
  require(headers.width > 0, "the chunk's SPS, PPS or first slice header is damaged");
  const auto fits = [](int width, int height) {
    return std::max(width, height) <= kMaxSide && width * height <= kMaxPixels;
  };
  if (std::min(headers.width, headers.height) < kMinSide || !fits(headers.width, headers.height)) {
    throw Refusal(Code::malformed,
                  fmt::format("the picture is {}x{}: send from 16x16 up to 720x1280 or 1280x720",
                              headers.width, headers.height));
  }
  // A picture is padded to whole macroblocks, and an interlaced one to pairs of them.
  if (!fits(headers.coded_width - 15, headers.coded_height - 31)) {
    throw Refusal(Code::malformed, fmt::format("the picture is cropped from {}x{}, which is too large",
                                               headers.coded_width, headers.coded_height));
  }
  require(headers.is_8_bit_420, "the picture must be 8-bit 4:2:0");
  require(!headers.is_field, "the picture is interlaced as separate fields: send whole frames");
}

}  // namespace duelcast::h264
